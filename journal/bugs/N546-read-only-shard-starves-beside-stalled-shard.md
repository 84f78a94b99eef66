# N546: a stalled shard takes kube-apiserver's seats from a shard that clients only read

**Found by** [a model tester](../testers/link-fixes.md) of the fixes of N511 to N513. It is a cost that [N513](N513-stalled-shard-exhausts-api-server.md) names. **State:** fixed from format version 7.

- **How it showed:** with the fault of N513 and no client writes to the healthy shard, 32 and 8 of 125 reads of that shard failed or took over 10 s (`link-fixes/read-only-shard-starves-beside-stalled-shard`).
- **Cause:** only the gateway's own successful writes advance `commitTime`, so the stalled shard counts as down late or never.
- **Fix:** the leader reports its commit delay in each reply, so the gateway needs no commit on another shard. See [reported-stalls.md](../reported-stalls.md) for measurements and costs.
- **Test:** `TestStalledShardHoldsFewWritesBesideAReadOnlyShard` (shardclient).
