# J5: a majority that was given up acknowledges a write

Found by the project's earlier reviews, and reproduced by a model tester of the documented limits.

**How it showed.** Two of three replicas were paused with an update in flight. After `recover shard`, a second writer updated the key from the same revision. The two
resumed and acknowledged the first update too.

**Cause.** The write had its revision before the recovery, and nothing consulted the coordinators between the commit and the reply.

**Fix.** A majority without the survivor needs [an attestation](J1-volume-snapshot.md) to commit, so it commits nothing while it is cut off. In format 5 the witnesses' replies
also list the replaced shards, and their leaders then release no acknowledgement. The successor serves only after a majority of the coordinators has the recovery in its
view, and that majority meets every write quorum. A commit by all members includes the survivor, whose whole log the successor has. There is no further cost.

**What remains.** A write that was committed before the recovery is lost with it, and its reply can be delayed for any time, for example in a paused gateway. No
check can prevent that, since the pause may follow the check. With `--empty` or `--backup`, all replicas may return and finish a write in flight without a witness.
A client cannot tell that from the delayed reply, so a round to the coordinators for every write would remove no outcome. The command's warning about unreachable gateways therefore stays.

**Test.** `TestMajorityOfAReplacedShardCommitsNothing`. `TestPausedGatewayAcknowledgesNoWriteThatARecoveryHasLost` (simulation) is the expected failure for the delayed reply.
