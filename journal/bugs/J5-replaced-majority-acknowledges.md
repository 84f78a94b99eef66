# J5: a majority that was given up acknowledges a write

Found by the project's earlier reviews, and reproduced by a model tester of the documented limits. **State:** fixed, except for a delayed reply (D7), for which no fix is possible.

**How it showed.** Two of three replicas were paused with an update in flight. After `recover shard`, a second writer updated the key from the same revision. The two
resumed and acknowledged the first update too.

**Cause.** The write had its revision before the recovery, and nothing consulted the coordinators between the commit and the reply.

**Fix.** A majority without the survivor needs [an attestation](J1-volume-snapshot.md) to commit, so it commits nothing while it is cut off. In format 5 the witnesses' replies
also list the replaced shards, and their leaders then release no acknowledgement. The successor serves only after a majority of the coordinators has the recovery in its
view, and that majority meets every write quorum. A commit by all members includes the survivor, whose whole log the successor has. There is no further cost.

**A paused gateway.** A write that was committed before the recovery is lost with it, and a gateway that resumed later passed on its reply. So did one whose replicas all
returned after `--empty` or `--backup`. This was first judged unfixable, because a pause may follow any check. But a pause almost always hits a write while it waits for its shard.
A gateway now reads the sequencer before it answers a write that is 2 s old. That succeeds only once its view has all recoveries, and it answers `Unavailable` if a new one covers the key.
Every lost write began before the recovery, and the command waits 2 s if a gateway is unreachable.

**Cost.** A write of 2 s or more takes one more round to the coordinators. Without their majority it ends as `Unavailable` although it was committed.

**What remains.** The reply can be delayed after the check: in the gateway's send queue, the network or the client. A suspended machine may also stop the clock that
measures the age. No protocol prevents the first: the reply has left before the recovery begins, the recovery cannot recall it, and no surviving disk has the write. A client cannot tell
the second from the first, so a check of every write would cost a round and remove no outcome. In both, the plan has named the write's keys as `MAY BE LOST`.

**Test.** `TestMajorityOfAReplacedShardCommitsNothing`, `TestPausedGatewayAcknowledgesNoWriteThatARecoveryHasLost` (simulation).
`TestDelayedReplyAcknowledgesNoWriteThatARecoveryHasLost` is the expected failure for a delay in the network.
