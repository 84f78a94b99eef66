# F26: a stopped replica counts as free space

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** with one of two nearly full replicas stopped, a restarted leader accepted about 10,000 creates, until the other one exited.
- **Cause:** a peer's flag was false until its first message. A failed measurement of the node's own disk counted as free space too.
- **Fix:** once a running voter is near full, growth needs a quorum of voters that are active, need no snapshot and have space. A failed measurement
  counts as a full disk, and a node measures before it opens a replica.
- **Cost:** with one of three replicas near full, stopping another makes the shard refuse growth.
- **Limits:** retries of writes that were in flight at a change of the leader are not refused. The reproduction accepted 2.
- **Test:** `TestSilentReplicaDoesNotCountAsFreeSpace` and `TestFailedMeasurementDoesNotCountAsFreeSpace` in `raftgroup`.
- **On 100 GiB:** the reproduction accepted 8 creates, and no node exited.
