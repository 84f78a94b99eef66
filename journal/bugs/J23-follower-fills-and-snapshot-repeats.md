# J23: a follower fills up, and a snapshot does not converge

**Found by** the project's earlier reviews and runs. **State:** the first is fixed, the second only partly.

- **How it showed:** by reading. Both are now reproduced by tests in simulated time.
- **Cause:** a leader knew only its own free space. It kept at most a quarter of that as log for a snapshot, and none while it was near full.
- **Fix:** from format 5, a nearly full node sends its free space in each Raft message. The leader rations updates by the fullest replica. It
  withholds entries from one below a quarter of its reserve while a quorum has half, and a leader that is short of space transfers. After a snapshot
  that the log did not cover, the leader uses almost all space above the low-space threshold, or above the reserve on a tight disk. A nearly full
  leader keeps a quarter.
- **What failed:** on disks of 100 GiB, the leader sent such a replica its whole backlog once the quorum fell below half of the reserve. It now
  sends only a backlog that fits.
- **Rejected:** slowing or refusing writes until the snapshot converges. One slow follower would then hold back a shard with a healthy majority, and
  the log is shared with shards that this leader cannot slow. This was reasoned, not built.
- **Cost:** a replica without space lags, so its shard survives no further failure. On a tight disk the longer log can shorten the history.
- **Limits:** **open:** a snapshot is still repeated for as long as the node's writes during it exceed the leader's free space above the reserve.
- **Test:** `TestGroupContinuesWithoutAReplicaThatIsOutOfSpace` and `TestSnapshotConvergesIfItsWritesExceedAQuarterOfTheFreeSpace` in `raftgroup`.
  `TestSnapshotConvergesIfItsWritesExceedTheFreeSpace` is expected to fail.
