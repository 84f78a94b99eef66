# N544: the refusals of a leader that cannot commit count as progress

**Found by** [a model tester](../testers/link-fixes.md) of the fixes of N511 to N513. It is a remainder of N513. **State:** fixed from format version 7.

- **How it showed:** both followers' disks stalled, and large puts filled the leader's backlog. 14 s later, a gateway held 100 of 100 small puts for 23 s, instead of refusing them (`link-fixes/busy-replies-hide-stalled-shard.py`).
- **Cause:** `admitWrite` answers `StatusBusy`, and `recordOperationReply` counts any reply to a write as progress.
- **Fix:** the leader reports its commit delay in each reply, and in refusals too. See [reported-stalls.md](../reported-stalls.md) for measurements and costs.
- **Test:** `TestBusyRepliesHideNoStalledShard` (shardclient), `TestLeaderReportsTheAgeOfItsOldestProposal` (raftgroup). `TestKnownIssueStalledShardHoldsAllWritesInFormat6` is the expected failure of format 6.
