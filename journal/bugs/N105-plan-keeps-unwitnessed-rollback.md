# N105: without any coordinator, a plan keeps a rolled-back voter

**Found by** a model tester of the second fixes to recovery and disks. **State:** fixed.

- **How it showed:** one replica was down, all coordinators lost their disks right after a write, and a second replica returned on a snapshot. The two elected a leader without the write, and the third became a fork. It repeated in 2 of 4 runs, and v0.4.0 has it too.
- **Cause:** only the lost coordinators had stored the mark of the write.
- **Fix:** if a voter with a shorter log has no boot record that shows its disk as current, `apply` stores the longest log's position on every disk. A replica below it ignores granted pre-votes, so it cannot lead. The shard keeps its ID and needs no copy. If that log is lost, `recover shard` accepts the remaining majority, and a repeated plan reports the loss.
- **Rejected:** a successor for each such shard needs the space of a second copy (N102). Not campaigning at all would leave a damaged peer without the pre-votes from which it finds its source. A voter whose promotion is uncommitted cannot campaign, so a shard with an uncommitted membership change gets a successor.
- **Cost:** such a shard is unavailable until a node with its longest log has started, even if the last entries were never acknowledged. Status says so. A node of v0.4.0 ignores the position.
- **Test:** `TestShorterLogsElectNoLeaderAfterACatalogRecovery` (simulation), `TestUnwitnessedRollbackCannotOutvoteTheLongestLog` and `TestLossOfTheRequiredLogIsReported` (tools/recovery).
  `TestMajorityElectsALeaderWithoutTheLongestLogAfterACatalogRecovery` (simulation) is the expected failure for the wait.
