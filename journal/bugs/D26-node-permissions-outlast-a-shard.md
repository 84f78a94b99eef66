# D26: node permissions outlast a failed shard, or a recreated pod

**Found by** a model tester of kshard-apiserver, partly by reading. **State:** fixed.

- **How it showed:** a node kept its permissions for 150 s after a shard of pods failed. Those of a recreated and deleted pod lasted until another node's watch caught up.
- **Cause:** the stall timeout followed the bookmarks of one minute. A vertex of the graph stayed until its last holder released it, whichever node that was.
- **Fix:** that of [E22](E22-stale-node-permissions.md). A vertex ends with the last holder of its own node.
- **Cost:** requests that depend on the pods of an unreachable shard fail after 10 s instead of 150 s.
- **Tests:** `TestFailedOrStalledWatchGrantsNothing`, `TestDeletionRevokesWhileAnEarlierNodeIsBehind`.
