# D38: a lack of CPU time causes a wave of disconnects and handshakes

**Found by** [a run of 1,001 nodes](../full-size-runs.md), in which a zone's return failed requests for 35 s. **State:** partly fixed. The causes below are, but `scripts/check_cpu_shortage.py zone-return` [still fails](../cpu-shortage.md#a-zones-return).

| Cause | Fix | Test |
|---|---|---|
| A connection closed after 4 s without a message, also if the peer merely did not run. | That takes the kernel's retransmissions. Silence alone takes 16 s. | `TestPeerThatDoesNotRunKeepsItsConnection`, `TestConnectionThatLosesItsPacketsIsClosed`, `TestOnlyTheKernelsEvidenceClosesAConnectionEarly` |
| A node whose reader waited for the loop sent five acknowledgements a second on every connection. | Only unread input is acknowledged, at the usual rate. | The last of those |
| A dial timed out although the kernel had connected, and a handshake after 5 s. | The kernel times both. A handshake with a live kernel may take 16 s. | `TestDialAndHandshakeThatLoseTheirPacketsFail` |
| Any number of handshakes computed at once, ahead of the loop. | At most half of the threads do. | `TestHandshakeHoldsACPUOnlyWhileItComputes` |

Four further causes have their own files: [N790](N790-failed-heartbeats-cause-handshakes.md), [N791](N791-slow-handshakes-never-finish.md), [N792](N792-failed-relay-dials-all-nodes.md) and [N970](N970-starved-node-evicts-its-own-handshakes.md).

**Costs:** a connection that a proxy has lost without closing it is replaced after 16 s instead of 4. [cpu-shortage.md](../cpu-shortage.md) has the measurements.
