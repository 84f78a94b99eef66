# N549: a shard whose followers sync in 6 s takes kube-apiserver's seats

**Found by** [a model tester](../testers/link-fixes.md) of the fix of N513. **State:** fixed from format version 7.

- **How it showed:** requests for a healthy shard had a median of 4.0 s, and 3 of 125 failed or exceeded 10 s (`link-fixes/slow-followers-exhaust-api-server`).
- **Cause:** the leader answers a write at least every 8 s, so the shard never counts as down.
- **Fix:** the leader reports its commit delay in each reply. A shard is down once that has been at least 2 s for 6 s, whether or not some writes succeed. See [reported-stalls.md](../reported-stalls.md) for measurements and costs.
- **Test:** `TestRareCommitsHideNoStalledShard` (shardclient), `TestCommitDelayOfASlowGroupDoesNotFallBetweenItsCommits` (raftgroup).
