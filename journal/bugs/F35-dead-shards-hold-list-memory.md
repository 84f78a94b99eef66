# F35: lists that wait for dead shards stall the others

**Found by** a model tester of histories. **State:** fixed.

- **How it showed:** with five or more dead shards, lists of healthy namespaces waited for up to 32 s.
- **Cause:** a scan kept its memory reservation through 20 s of retries, and quotas are by client, not by shard.
- **Fix:** a scan of a shard that is silent or leaderless for 1 s takes no reservation, and gives one up when another list lacks memory. If its reply
  then finds no memory, the scan is repeated. [F33](F33-dead-shard-takes-api-server-seats.md) also bounds the number of such lists.
- **Rejected:** cancelling the scan. A shard that is only slow would never finish one.
- **Cost:** at the end of an outage, a page may be read twice.
- **Test:** `TestManyDeadShardsHoldNoMemoryThatOtherListsNeed` in `internal/gateway`.
