# N222: `shard remove` exits 0 while the successor has the keys

**Found by** [a model tester of the operator's procedures](../testers/operator-procedures.md). **State:** fixed.

- **How it showed:** `shard remove 2` waited for a shard without a majority. After `recover shard 2` it printed `done`, in 4 of 4 runs. That confirmed the lead [N251](N251-removal-ends-at-recovery.md) on real processes.
- **Cause:** `getRemovalProgress` took every absent shard as removed.
- **Fix:** it follows the successor, which inherits the removal.
- **Cost:** none.
- **Test:** `TestRemovalOfARecoveredShardWaitsForItsSuccessor` (controller), which fails without the fix.
