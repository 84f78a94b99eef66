# N13: lists go only to a near replica that cannot serve

**Found by** a model tester of the core. **State:** fixed.

- **How it showed:** while the only near replica copied its snapshot, lists failed after 20 s, although puts and gets reached the others, 0.8 s away.
- **Cause:** each attempt chose among the replicas with the lowest latency. Feeds chose in the same way.
- **Fix:** a retry avoids the last two nodes that failed, and a feed its last node, as long as another node answers.
- **Cost:** none.
- **Test:** `TestDistantReplicaServesIfTheNearOneCannot` in `internal/net/shardclient`.
