# D38, N790 to N792: a lack of CPU time causes a wave of disconnects and handshakes

**Found by** [a run of 1,001 nodes](../full-size-runs.md), in which a zone's return failed requests for 35 s. **State:** partly fixed. The causes below are, but `scripts/check_cpu_shortage.py zone-return` [still fails](../cpu-shortage.md#a-zones-return).

| Cause | Fix | Test |
|---|---|---|
| A connection closed after 4 s without a message, also if the peer merely did not run. | That takes the kernel's retransmissions. Silence alone takes 16 s. | `TestPeerThatDoesNotRunKeepsItsConnection`, `TestConnectionThatLosesItsPacketsIsClosed`, `TestOnlyTheKernelsEvidenceClosesAConnectionEarly` |
| A node whose reader waited for the loop sent five acknowledgements a second on every connection. | Only unread input is acknowledged, at the usual rate. | The last of those |
| A dial timed out although the kernel had connected, and a handshake after 5 s. | The kernel times both. A handshake with a live kernel may take 16 s. | `TestDialAndHandshakeThatLoseTheirPacketsFail` |
| Any number of handshakes computed at once, ahead of the loop. | At most half of the threads do. | `TestHandshakeHoldsACPUOnlyWhileItComputes` |
| N790: after each failed heartbeat, every node asked three random nodes for the catalog's state. Each question needed a handshake. A late answer made the prober ping that node through relays, which needed more. | Such questions are 0.1 s apart for each node of the cluster, up to 30 s, and do not enter the table of peers. | `TestSilentCoordinatorsCauseFewQuestionsInALargeCluster` |
| N791: with all slots in use, evictions lowered the timeout of a handshake to 50 ms. No starved node met that, and each evicted peer dialled again. | An eighth of the slots have 5 s, and the others 1.5 times the recent duration of a handshake. That estimate halves with each eviction: a model reviewer showed that one slow handshake otherwise kept stalled ones for minutes (N871). | `TestHandshakesThatAreSlowerThanTheEvictionTimeoutFinish`, `TestQueueOfStalledHandshakesDrainsAfterOneSlowHandshake` |
| N792: a storage node pinged each node that it had tried as a relay and failed to dial, through further relays. One failed call could make it dial all nodes. | Relays and disconnects add no row to the table of peers. | `TestFailedDialsDoNotMakeAStorageNodeDialAllOthers`: 91 recipients before, at most 10 now |

**Costs:** a connection that a proxy has lost without closing it is replaced after 16 s instead of 4. In a cluster of 300 nodes or more, a node that has missed the
replacement of all coordinators needs 30 s to find the new ones. [cpu-shortage.md](../cpu-shortage.md) has the measurements.
