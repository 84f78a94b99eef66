# N790: failed heartbeats make every node open new connections

**Found by** a model developer, while reproducing [D38](D38-cpu-shortage-closes-connections.md). **State:** fixed.

- **How it showed:** on nodes that lack CPU time, slow coordinators caused [a wave of handshakes](../cpu-shortage.md).
- **Cause:** after each failed heartbeat, every node asked three random nodes for the catalog's state. Each question needed a handshake. A late answer made the prober ping that node through relays, which needed more.
- **Fix:** such questions are 0.1 s apart for each node of the cluster, up to 30 s, and do not enter the table of peers.
- **Cost:** in a cluster of 300 nodes or more, a node that has missed the replacement of all coordinators needs 30 s to find the new ones.
- **Test:** `TestSilentCoordinatorsCauseFewQuestionsInALargeCluster`.
