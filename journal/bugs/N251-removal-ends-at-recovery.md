# N251: `shard remove` printed `done` when its shard was recovered

**Found by** [a model tester of upgrades and backups](../testers/upgrade-and-backup.md), as a lead, which a model tester of the operator's procedures confirmed as [N222](N222-removal-reports-recovery-as-done.md). **State:** fixed.

- **How it showed:** in a simulated cluster, the goal was reached while the successor still had the keys.
- **Cause:** the progress check asked only whether the ID existed.
- **Fix:** it follows the successor, which inherits the removal. After a catalog recovery, which ends the removal, the command fails.
- **Cost:** none.
- **Test:** `TestRemovalOfARecoveredShardWaitsForItsSuccessor` (controller), which fails without the fix.
