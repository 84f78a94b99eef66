# N546: a stalled shard takes kube-apiserver's seats from a shard that clients only read

**Found by** [a model tester](../testers/link-fixes.md) of the fixes of N511 to N513. It is a cost that [N513](N513-stalled-shard-exhausts-api-server.md) names. **State:** open.

- **How it showed:** with the fault of N513 and no client writes to the healthy shard, 32 and 8 of 125 reads of that shard failed or took over 10 s (`link-fixes/read-only-shard-starves-beside-stalled-shard`).
- **Cause:** only the gateway's own successful writes advance `commitTime`, so the stalled shard counts as down late or never.
- **No fix was built,** for lack of time to test one on real processes. It would count successful reads too, including those of `pointread` and lists.
  A read does not show that any shard can commit, so the gateway could then refuse writes during a stall of all shards.
- **Test:** `TestKnownIssueStalledShardHoldsAllWritesBesideAReadOnlyShard` (shardclient, scripted leaders) is expected to fail. It shows the waiting writes that take the seats, without an API server.
  Its control with writes to the healthy shard passes, and a scratch patch that counts a leader's successful reads removed the symptom.
