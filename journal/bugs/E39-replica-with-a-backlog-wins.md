# E39: a replica with an apply backlog won an election and blocked its shard

**Found by** a model tester. **State:** fixed.

- **How it showed:** a returned follower with 35,000 unapplied entries won after a pause of the leader, and the shard took no write for 16 to 23 s.
- **Cause:** an elected replica serves only once it has applied its log. [Campaigning last](../node-return.md) delays it by 60 ms, so it still won if the other campaign failed or only its log was complete.
- **Fix:** after four ticks with a backlog, the winner transfers its leadership to a voter that has all committed entries and reports no backlog.
- **Measured:** the longest stall of the script was 2.8 s, in one run on three shared cores, where the backlog reached only 2,600 entries.
- **Rejected by reasoning:** no campaign with a backlog. That replica may be the only one that can win.
- **Cost:** before format 7 no follower reports a backlog, so replicas that all have one pass the leadership around until one is current.
- **Test:** `TestWinnerWithABacklogPassesItsLeadershipOn` (raftgroup).
