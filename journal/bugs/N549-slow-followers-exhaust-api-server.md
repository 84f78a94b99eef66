# N549: a shard whose followers sync in 6 s takes kube-apiserver's seats

**Found by** [a model tester](../testers/link-fixes.md) of the fix of N513. **State:** open.

- **How it showed:** requests for a healthy shard had a median of 4.0 s, and 3 of 125 failed or exceeded 10 s (`link-fixes/slow-followers-exhaust-api-server`).
- **Cause:** the leader answers a write at least every 8 s, so the shard never counts as down.
- **No fix was built.** A limit by latency would also refuse the requests of an overloaded shard, which now succeed.
- **Test:** `TestKnownIssueRareCommitsHideAStalledShard` (shardclient, scripted leaders) is expected to fail.
