# N102: one rolled-back disk replaces shards that have an intact majority

**Found by** a model tester of the second fixes to recovery and disks. **State:** fixed.

- **How it showed:** the successor's copy did not fit beside the old replicas, so the shard had no leader. In another run, the old replica raised a false alarm.
- **Cause:** the fix of N51 accepted every rolled-back disk.
- **Fix:** the plan accepts only a disk with the longest log of a shard, or one that the catalog needs for its majority. A move that a refused disk has missed causes no successor either.
- **Cost:** none.
- **Remainder:** a needed successor had no leader while the replicas with shorter logs lacked the space for a second copy. The plan now prefers their nodes. From format 5, such a replica is deleted early if its log is a prefix
  of the source's, the successor has that data, and a majority of other nodes has its entries. A total order of the old replicas keeps the highest majority. That costs the third copy until the snapshot has arrived.
  Fetching only the missing entries was not built: the source deletes its log when it founds the successor. Before format 5 is active, the successor still waits for space.
  `TestSuccessorOfUnequalLogsNeedsNoSpaceForACopy` (simulation) fails without the fix. Its disk now returns the space of a deleted replica. A first version of that test passed without the fix, because it had left the other nodes their space.
- **Test:** `TestIntactMajorityContinuesWithoutARolledBackDisk` in `internal/tools/recovery`, and `TestRolledBackDiskIsSetAsideAfterALostMajority` (simulation).
