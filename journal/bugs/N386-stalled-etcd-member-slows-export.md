# N386: an etcd follower with a stalled disk slowed `restore --to-etcd`

**Found by** [a model tester of the fixes to interrupted commands](../testers/command-fixes.md). **State:** fixed.

- **How it showed:** after 200 s, etcd had fewer than 40 of 120 Events with different TTLs.
- **Cause:** only an import excluded a failing endpoint (N333). A load grants its leases one at a time, and each call to that member waited for etcd's request timeout.
- **Fix:** `LoadFile` starts the same monitor. Unlike an import, it continues with all endpoints if etcd refuses the probe's call.
- **Cost:** during a load, each member gets one more connection and up to four probes a second, each of which is an entry in etcd's log. The command still prints no warning about the member.
- **Tests:** `TestLoadIntoEtcdAvoidsStalledMember` (test/migration) fails without the fix.
  `stalled-etcd-member-blocks-export.py` passed once in 9 s, and its control in 2 s.
