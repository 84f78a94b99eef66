# N216: a flood of Compact calls stalls the catalog

**Found by** [a model tester of client protocols](../testers/client-protocols.md). **State:** fixed.

- **How it showed:** beside 2,000 callers of Compact, another client's lease grants timed out, and the catalog changed its leader.
- **Cause:** each call was a catalog command of its own.
- **Fix:** a gateway runs one such command at a time, 50 ms apart, with the highest revision that waits. The other waiting calls are ordered after it, so they fail as compacted, as they could in etcd.
- **Cost:** a Compact call that follows another waits for up to 50 ms.
- **Test:** `TestConcurrentCompactionsShareOneCommand`, which fails without the fix, and the script `compact-flood-fails-lease-grants`.
