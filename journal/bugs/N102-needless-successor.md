# N102: one rolled-back disk replaces shards that have an intact majority

**Found by** a model tester of the second fixes to recovery and disks. **State:** fixed.

- **How it showed:** the successor's copy did not fit beside the old replicas, so the shard had no leader. In another run, the old replica raised a false alarm.
- **Cause:** the fix of N51 accepted every rolled-back disk.
- **Fix:** the plan accepts only a disk with the longest log of a shard, or one that the catalog needs for its majority. A move that a refused disk has missed causes no successor either.
- **Cost:** none. By reading, a successor that is needed still waits for the space of a second copy.
- **Test:** `TestIntactMajorityContinuesWithoutARolledBackDisk` in `internal/tools/recovery`, and `TestRolledBackDiskIsSetAsideAfterALostMajority` (simulation).
