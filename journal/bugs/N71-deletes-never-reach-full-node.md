# N71: deletes never reach an almost full node

**Found by** a model tester of the fixes for disks. **State:** fixed.

- **How it showed:** a node with 13 replicas and 3.5% free space stayed full after half of all keys had been deleted and compacted.
- **Cause:** the fix of J23 withholds entries from such a node. It deleted a database only if that left half of the reserve free after the snapshot, which no small shard achieves.
- **Fix:** a node that receives no entries also deletes a database if the leader's is a fifth smaller and then fits.
- **Cost:** the replica is absent during its snapshot.
- **Test:** `TestFullNodeDeletesADatabaseOnlyIfTheLeadersIsSmaller` in `internal/raftgroup`.
