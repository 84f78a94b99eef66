# J1: a snapshot of one volume rolls back an acknowledged write

Found by the project's earlier reviews, and accepted as a limit until now.

## How it showed

Three nodes have all roles. C is down, and A and B acknowledge a write. Both are killed, and B starts on an earlier block-level snapshot, along with C.
They elect a leader and serve the old value.

## Cause

Marks reached the witnesses after the acknowledgement: 25 ms later or more, and never across a partition. With three nodes, B and C also counted as a quorum for B's own disk.

## Fix

1. `commitGate` withholds each `MsgAppResp` from Raft until all members have the entry, or the sender's mark is *attested*: stored by a write quorum of its witnesses.
   Replies, reads, watches and the sequencer's records all follow the commit, so they need no gate of their own.
2. `voteGate` sends a vote or a vote request only once the mark is attested.
3. A start needs a read quorum, which meets every write quorum in a node other than the disk's owner. Two of three nodes are none.
4. The *boot record* in `/dev/shm` follows each log write. A disk that matches it needs no read quorum, so a restarted process needs no operator. One that is behind it is suspect.
5. In format 5, queries and replies name the newest list of coordinators. A leader with an old view could otherwise get an attestation from the former ones after a new one had fetched its marks.

Before format 5 is active, the attestation uses the messages of v0.3.0, so earlier releases serve as witnesses.

## Safety argument

Assume that one disk at a time goes back, and that the witnesses do not change meanwhile.

**An incarnation that has passed its check has every attested write of earlier ones.** Its second step stores its start at a read quorum, which shares a witness with
the write quorum of the mark. If that witness got the mark first, it refuses a start below it. If it got the start first, it drops the mark, and its reply
names the new incarnation, which the attester does not count. So the order does not matter, even while a paused leader still withholds the old acknowledgement.

**A replica votes once in a term, and leads it once.** The vote was attested before it was sent, so no later incarnation lacks it.

**Every later leader has a committed entry.** Raft commits with the released acknowledgements of a majority. If one of them was released because all members had the entry,
every majority has it on a disk other than the rolled-back one. Learners count as members, because a candidate may have applied their promotion
before the leader has. Otherwise all of them are attested, none of their senders ever votes without the entry, and Raft's own argument holds.
An acknowledgement at or below the commit index commits nothing.

No step uses a clock. The delay of 2 ms only decides when the witnesses are asked.

## Choices

| Question | Answer |
|---|---|
| Always run both paths at once, as the design said? | No: the coordinators would sync for every write of a healthy cluster. The leader asks at once only while a member lags. |
| Let each follower get its own attestation? | No. It does not know whether another member lags. |
| How many storage nodes attest a coordinator while another is down? | The start used to need half, so a write would need more than half. Five nodes in three zones would then stop with one zone. Now a write needs half, and a start more. |
| What if there is only one such node, or most are in one zone? | The cluster counts as one without outside witnesses. |

Two tests passed only by their schedule. One drew a "stalled" disk's delay from 0 to 3 s, and failed 11 of 12 runs on the previous commit with a random start offset.
The other founded a cluster while messages of the erased one could be in flight.

## Cost

`kshard-bench scenario writes --duration 4s` through one gateway. Three coordinators, three storage nodes and four shards shared one 32-core AMD EPYC and its disk.
The figures are medians of three alternating runs of 64a9787 and its parent, with their ranges. The host took CPU time from one run of the fix, which gives all its worst values.

| Case | Before | After |
|---|---|---|
| Median latency of one writer, ms | 1.79 (1.71 to 1.80) | 1.92 (1.86 to 3.23) |
| The same with one replica paused | 1.51 (1.48 to 1.61) | 2.72 (2.56 to 3.59) |
| Writes per second of 512 writers | 38,400 (37,800 to 40,700) | 38,700 (22,200 to 40,300) |
| The same with one replica paused | 41,600 (38,300 to 42,000) | 35,700 (27,100 to 38,200) |

- An election takes two more rounds to the witnesses. At a round trip of 0.6 s, on shared CPUs, a model tester measured failovers of 10.8 to 17.6 s (7 runs), and 4.6 to 12.0 s for v0.4.0 (6 runs).
- With three nodes, a restarted machine waits for both others or for `--accept-copied-disk`. B and C have the same bytes whether or not B went back, so no protocol avoids that.
  There is no catalog leader then, so only the log names the flag, not `kshard status`.
- While one of three coordinators is down, the groups that need the other two commit only with half of the other storage nodes. Seed 3654 showed that with three of five
  nodes down, and seed 10439 of a build with only combined roles under link faults. It narrows the condition of P8, and the simulation's checks follow that.
  The alternative is to need an operator in every layout when a coordinator's machine restarts beside a dead one.

The quorums among the storage nodes [have since changed](../storage-witnesses.md).

## What remains

- A holder and its witness go back together on restarted machines, while the other holder and the other witness are down. The running nodes then have exactly the bytes of a
  history without the write. `TestRollbackOfAHolderAndItsWitnessLosesNoWrite` is an expected failure.
- Before format 5 is active, quorums of two different lists of storage nodes need not meet. In format 5, [the list is on the owner's disk](../storage-witnesses.md), with a handover at each change.
  `TestNewStorageNodesRefuseARolledBackCoordinator` fails in all four cases without that.
- Read, not reproduced: a coordinator keeps a newer list of coordinators that a fetch has named only in memory. If it restarts before it has applied that change, a leader with
  an equally old view can use the former list, until the next periodic report.
- Read, not reproduced: a volume moves to another machine, and its snapshot from that moment returns to the first one within one boot. It matches the old boot record. Only a cluster without outside witnesses, or with a coordinator down, depends on that record.

## Tests

`TestDiskThatLosesAnEntryRightAfterItsCommitIsRefused`, `TestLeaderWithAnOldViewUsesTheNewCoordinators`, `TestCommitNeedsAllMembersOrTheWitnesses`, `TestMarkIsNotAttestedAfterARestartWithoutIt` and
`TestNodeWithoutOutsideWitnessesStartsOnlyOnACurrentDisk` in `internal/raftgroup`; `TestBlockLevelRollbackRightAfterAWriteLosesNothing` on real processes.
The simulation has the fault "rollback at any moment", and three nodes that are coordinators and storage nodes in 3 of 32 seeds. The hazard `commit-without-attestation` removes the gate.
