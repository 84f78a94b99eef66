# N502: before format version 5, a key that would not expire early delays the cut-over

**Found by** [a model tester of the fixes](../testers/deadline-fixes.md). **State:** open. It is a regression of the fix of N485.

- **How it showed:** an election extended a lease by 4 s, and the key's shard was down for 12 s. The import waited although the key's deadline was late (`late-deadline-counts-as-early.py`).
- **Cause:** a leader of v0.4.0 reports stale TTLs, so the import compares each lease with its first expiry instead of the stored deadline.
- **Why it is open:** no fix was tried, for lack of time. That of N485 stays, because an early expiry is worse than a delay that the activation ends.
- **Test:** `TestKnownIssueLateDeadlineOfAnExtendedLeaseDelaysTheCutoverInFormat4` in `internal/tools/transfer` is the expected failure.
