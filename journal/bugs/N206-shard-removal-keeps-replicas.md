# N206: `shard remove` leaves the shard's data on healthy nodes

**Found by** [a model tester of the core](../testers/core-record.md). **State:** fixed. It was a regression of the fix of N132.

- **How it showed:** five removals left 5 to 10 `removed-shard-*` directories.
- **Cause:** the controller removed the shard as soon as its last move was committed, before the source had released the span. Followers also missed that entry.
- **Fix:** the removal waits up to 20 s for the last step. The fix of N225 covers the followers, and alone made the script pass in 2 of 2 runs.
- **Limits:** those of [N225](N225-removed-shard-keeps-disk-full.md).
- **Cost:** a shard that fails right after its last move is removed 20 s later.
- **Test:** `TestRemovalOfAShardWaitsForItsLastRelease` in `internal/coordinator/controller`, which fails without the fix.
