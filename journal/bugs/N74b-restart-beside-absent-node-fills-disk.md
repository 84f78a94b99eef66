# N74b: an almost full node fills its disk if it restarts beside an absent node

**Found by** [a model tester of the second fixes to recovery and disks](../testers/recovery-fixes.md), as find 3. **State:** fixed.

- **How it showed:** all storage nodes were killed, and one with 5% of 500 MiB free started before the last. It halted with ENOSPC.
- **Cause:** by reading, the leader needed that replica for its majority, and sent its whole backlog.
- **Fix:** the follower's own bounds of [N74](N74-catch-up-fills-returning-node.md).
- **Cost:** such a follower receives some entries twice.
- **Test:** `TestCatchUpDoesNotOutrunTheMeasurements` and `TestFollowerStoresNoMoreUnappliedEntriesThanItCanApply` in `internal/raftgroup`.
