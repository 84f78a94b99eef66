# N282b: a replica keeps another history's entry above its commit index

**Found by** a model tester of the membership fixes, as a lead. **State:** fixed.

- **How it showed:** in simulated time only. A replica stored the first write of a term, and crashed before it learned of the commit. Its peers returned to snapshots, and committed
  another write with the same term and index. The replica rejoined without an alarm.
- **Cause:** Raft takes entries with equal terms and indexes for equal, and keeps its own. `findForkIndex` compared their data only up to the durable commit index.
- **Fix:** it compares the data of each appended entry that the stored log has with the same term. The replica is then kept as `fork-shard-*`, and rebuilt.
- **Cost:** a follower reads the entries that a leader sends a second time.
- **Limits:** such an entry is still overwritten if the other history has a different term there, because the replica cannot tell it from an uncommitted one. The replicas then agree.
- **Test:** `TestForkIsFoundInAnEntryThatIsNotKnownToBeCommitted` in `internal/raftgroup`, which fails without the fix.
- **A flaky test beside it:** under CPU load, `TestUnwitnessedRollbackKeepsTheIntactCopy` failed in 3 of 13 runs, both with and without this fix. A repeated election had given the first history
  a higher term, so it won, and the other replica reported the fork. The test now forces elections until the second history has that term. It then passed 24 of 24 runs under load, with 4 such elections.
