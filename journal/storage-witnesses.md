# Which storage nodes witness a coordinator

## Problem

With coordinator C down, A and B commit alone. If B's volume then goes back and A stays down, only a storage node can tell C. The fix of
[J1](bugs/J1-volume-snapshot.md) asked half of all storage nodes. That stopped healthy shards when others died ([N62](bugs/N62-majority-needs-other-nodes.md)), and
the leader and the restarted node each took the list from their own view, so their quorums could miss each other.

## What no protocol can do

Let A, B and a set W of storage nodes commit, right after all others have failed. Then let B start on a snapshot on a restarted machine, with C and a set R that shares no node with W.
All running nodes have the bytes of a history in which the power failed before the write. So for each such pair, the commit or the start must wait, or P1 breaks. P8 demands both:

| If this may proceed | This must wait |
|---|---|
| A commit without any storage node | Every power loss after which one coordinator stays down |
| A commit with the two replicas of any shard | A restarted machine beside a dead coordinator, if those two have just failed |

With three nodes that have all roles, W and R are empty, so the start waits.

## Options

| Option | Result |
|---|---|
| No storage node in a write quorum | P5 holds always, but the first row applies to every layout. Rejected. |
| Two nodes in a write quorum, all but one in a read quorum | A restart during a zone outage waits. |
| Two failure domains, and all but one | Chosen. Every shard that is spread over storage nodes brings its own write quorum. |
| A list in the catalog, with a fetch by each new node | Not built. An old snapshot has an old catalog, and the catalog cannot commit while its witnesses are absent. |
| A list on the owner's disk, which attests each change with both lists | Chosen. A snapshot has the list that witnessed the first write after it, however old it is. Any policy for the list is then safe. |
| An override by the other coordinators while the owner is absent | Added for [N171](bugs/N171-returning-coordinator-needs-removed-nodes.md). |
| Drop a silent node after 5 s | Rejected by reasoning. If the remaining nodes fail just as the dropped ones return, the handover cannot finish. Flapping links would do that often. It is one minute. |
| B promises A to use no quorum without it | Not built. It would let a restarted B continue beside A with any two storage nodes, at the cost of a second handover protocol. |

## Cost

- A restarted machine beside a dead coordinator tolerates one absent domain, besides the nodes that had been silent for a minute. It used to tolerate any minority.
  After a power loss that kills a coordinator and storage nodes of two zones, the other coordinators need `--accept-copied-disk`.
- Half of the storage nodes are no write quorum if they are all in one of three zones, although they were in the fix of J1. If they were, a machine that restarts during the outage of that zone would have to wait.
  That takes fewer faults, so it was preferred. `TestCatalogCommitsWithHalfOfTheStorageNodesInOneZone` expects the stall.
- A leader's first attestation for a coordinator, and the first after a change of its list, takes a round trip to that node. Each coordinator probes each storage node every 10 s. Neither was timed.
- Format 5 has one more record, three more fields in a witness's reply, and one in each Raft message.
- With fewer than three coordinators, no majority lacks the owner, so a list whose nodes the operator has removed is dropped without a handover.

## Failures on the way

The list first followed the view only once a second. Seeds 5092 and 5128 of "power loss with a dead node" cut the power within 0.7 s after a second storage node had
become available, and the coordinators waited for an operator. The list now follows each change of the view.

A leader first asked the owner for its list at every mark. With a distant follower, that added a round trip to each commit. Raft messages now carry the list's version.
