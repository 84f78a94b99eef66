# N102: one rolled-back disk replaces shards that have an intact majority

**Found by** a model tester of the second fixes to recovery and disks. **State:** partly fixed.

- **How it showed:** the successor's copy did not fit beside the old replicas, so the shard had no leader. In another run, the old replica raised a false alarm.
- **Cause:** the fix of N51 accepted every rolled-back disk.
- **Fix:** the plan accepts only a disk with the longest log of a shard, or one that the catalog needs for its majority. A move that a refused disk has missed causes no successor either.
- **Cost:** none.
- **Open:** a successor that is needed has no leader while the replicas with shorter logs lack the space for a second copy. No fix was tried.
  `TestSuccessorOfUnequalLogsNeedsNoSpaceForACopy` (simulation) expects that failure. With equal logs, the same disks suffice.
- **Test:** `TestIntactMajorityContinuesWithoutARolledBackDisk` in `internal/tools/recovery`, and `TestRolledBackDiskIsSetAsideAfterALostMajority` (simulation).
