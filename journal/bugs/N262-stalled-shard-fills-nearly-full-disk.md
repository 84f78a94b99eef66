# N262: a stalled shard takes the reserve of a nearly full disk

**Found by** a developer who ran the reproduction of [F27](F27-stalled-shard-retains-log.md) on a disk of 100 GiB. **State:** fixed.

- **How it showed:** the free space fell from 3,000 to 825 MiB before the log was released. With less space, the node would have reached the floor at which it receives no entries.
- **Cause:** the relocator always waited for four times the usual log size, which is 2 GiB on a large disk. That is the whole reserve.
- **Fix:** on a nearly full disk it acts at the usual log size, as the truncation for a lagging follower does.
- **Cost:** such a node writes the uncommitted entries of a stalled shard again up to four times as often.
- **Test:** `TestStalledReplicaDoesNotFillADiskThatIsNearFull` in `raftgroup` fills the disk without the fix.
