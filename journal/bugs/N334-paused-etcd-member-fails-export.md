# N334: a paused etcd follower failed `restore --to-etcd`

**Found by** [a model tester of the operator's tools](../testers/operator-tools.md). **State:** fixed.

- **How it showed:** the command exited 1 with `requested lease not found`, in 3 of 5 runs.
- **Cause:** a put waited 40 s at the paused member, and was repeated with a lease that had expired by then.
- **Fix:** such a put gets a new lease, up to three times. An undo needs none, since kshard counts a TTL from the write.
- **Cost:** that object expires later, by about the time that its put has waited.
- **Test:** `TestLoadReplacesExpiredLease`, which fails without the fix. `paused-etcd-member-fails-export.py` passed in 5 of 5 runs, and its control once.
