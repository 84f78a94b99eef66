# N164: a repeated range delete hangs on a shard without a majority

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** fixed.

- **How it shows:** the call gets no answer until its client's deadline.
- **Cause:** the aborted deletion stays pending, and `DeleteRange` waits for it without a timeout.
- **Fix:** before each attempt, the call checks for a leader on those of its shards that have a deletion or a move, and fails after 20 s without one. That also ends the loop on `ErrDeletionPending`.
- **Test:** `TestRepeatedRangeDeletionFailsOnAShardWithoutAMajority`, for an aborted and a committed deletion. The script passes.
