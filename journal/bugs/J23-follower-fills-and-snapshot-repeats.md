# J23: a follower fills up, and a snapshot does not converge

**Found by** the project's earlier reviews and runs. **State:** fixed in part.

- **How it showed:** by reading. Both are now reproduced by tests in simulated time.
- **Cause:** a leader knew only its own free space. It kept at most a quarter of that as log for a snapshot, and none while it was near full.
- **Fix:** from format 5, a nearly full node sends its free space in each Raft message. The leader rations updates by the fullest replica. It
  withholds entries from one below a quarter of its reserve while a quorum has half, and a leader that is short of space transfers. After a snapshot
  that the log did not cover, the leader uses almost all space above the low-space threshold, or above the reserve on a tight disk. A nearly full
  leader keeps a quarter.
- **What failed:** on disks of 100 GiB, the leader sent such a replica its whole backlog once the quorum fell below half of the reserve. It now
  sends only a backlog that fits.
- **Writes above the free space:** the shared log retires segments in order, so the entries for one snapshot retained the writes of all shards. For a repeated
  snapshot the leader now copies that shard's applied entries to a log of their own (`retainedLog`), from which Raft reads what the shared log has dropped. It admits
  clients' writes up to a quarter of the available space, rising to three quarters with the snapshot's progress, and answers `Busy` above that. Leases get an eighth more.
  A follower that has made no progress for 10 s, or has stopped all writes for 5 s (N284), delays nothing, and gets another snapshot.
- **Rejected:** refusing the entries of other shards, whose replicas would then need snapshots too. Writing the entries again at the end of the shared log, which
  must be one record and so holds only some megabytes.
- **Cost:** a replica without space lags, so its shard survives no further failure. On a tight disk the longer log can shorten the history. During a repeated
  snapshot the leader writes each entry twice, and a slow follower can limit its shard's write rate until it has caught up.
- **Background work (D32):** the entries of moves, imports, range deletes and backfills bypassed that delay, and cost further snapshots. Imports and range deletes now wait as writes do.
  Backfills, and moves until their fence, wait from half of that space, which leaves the rest to clients. The controller aborts a move that has waited for 30 s, and repeats it later.
  The four `TestRepeatedSnapshotDelays...` tests in `replica` fail without this. It was not run on real processes.
- **Limits:** the first snapshot is lost, and so is one during a change of the leader. For a very slow follower, see [N284](N284-slow-follower-stalls-writes.md): the leader
  can only stop the writes or drop its log, and the shard's clients come first. Releasing that log in smaller steps than segments would slow all writes to that follower's rate instead.
- **Test:** `TestGroupContinuesWithoutAReplicaThatIsOutOfSpace`, `TestSnapshotConvergesIfItsWritesExceedTheFreeSpace`,
  `TestLeaderDelaysItsOwnWritesUntilARepeatedSnapshotConverges` and `TestStalledSnapshotDelaysNoWrites` in `raftgroup`. The second and third fail without the separate log.
