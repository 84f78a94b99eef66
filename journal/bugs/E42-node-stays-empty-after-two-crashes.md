# E42: a node stayed empty after crashes in two zones

**Found by** a model tester. **State:** fixed.

- **How it showed:** one node kept six replicas and its neighbour none, and status showed no penalty.
- **Cause:** a move that only evens out counts took failures within an hour of each other for correlated, until they were forgotten after a day.
- **Fix:** all moves use the [one rule](../node-penalty.md) that the outages must have overlapped.
- **Cost:** two nodes that have each failed once, at different times, may share a shard after their penalties. Nodes whose outages overlapped still stay a minority of each shard for a day.
- **Test:** `TestReplicasReturnAfterCrashesInTwoZones` (controller).
