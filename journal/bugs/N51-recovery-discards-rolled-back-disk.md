# N51: a catalog recovery discards the only disk with a write

**Found by** a model tester of the fixes to the operator's commands. **State:** fixed.

- **How it showed:** a storage node was restored from a snapshot for the recovery. The plan named it as a source, or preferred an older replica, and the node then set its disk aside at the start.
- **Cause:** the surviving witnesses kept their marks of that disk. The fix of F19 therefore ranked its replicas last.
- **Fix:** the longest log is the source, and applying the plan deletes the marks that would refuse a disk that it needs (see N102). Every shard with a replica on such a disk gets a successor, so that replica never votes.
- **Cost:** those shards are copied, even if they have a majority.
- **Test:** `TestRolledBackDiskWithTheLongestLogIsTheSource` in `internal/tools/recovery`.
