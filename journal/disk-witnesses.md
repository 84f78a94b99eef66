# One sequence number per disk

## Problem

A replica that restarts with an old disk can vote twice or forget an acknowledged entry. The plan had
witnesses remember three values per replica: incarnation, term and highest acknowledged committed index.

## Options

1. The plan. A coordinator would hold 900 such records for 300 shards. It misses a rollback that lost only an
   acknowledged, not yet committed entry, which a leader may still count toward a majority.
2. One number per node. All Raft state of a node is in one log, so the count of its fsynced writes covers every
   term, vote and entry of every replica. It never decreases, even when an uncommitted suffix is overwritten.

## Decision

Option 2. Every Raft message carries (disk, incarnation, number at start, current number), about 25 bytes.

- The check is continuous. A witness that was down during a node's start drops that node's first message if
  its starting number is too low, and tells it.
- A delayed message of the previous incarnation looks the same to a witness. So the witness only reports what
  it remembers, and the owner of the disk decides.
- The number is raised only after the check has passed. Otherwise a node that crashed repeatedly during its
  check would count its way up to the witnesses' value.

The cost is granularity: damage to one replica replaces all replicas of that node. They share a disk, so that
is usually what has happened anyway.

## Whose evidence is needed

Version 0.2.0 passed the check after 1.5 s with any one answer. That answer could come from the stale third replica, and the
two then elected a leader without acknowledged writes. A simulation of that start order failed 20 of 20 seeds.

Let B start, with C stale and A absent. B with an intact disk and A dead for good must start; B with an old disk must not.
B and C have the same bytes in both cases, so only a node outside the group can tell them apart.

| Option | Result |
|---|---|
| Wait for all Raft peers | Exact, but one dead node blocks every restart |
| A longer timeout | Moves the fault to a longer gap |
| A majority of the coordinators, counting the starting node | Right for storage nodes. For the catalog, B and C are such a majority: 6 of 8 seeds failed. |
| The same, and for such a coordinator three fixed storage nodes | They may share a zone with the dead coordinator |
| The same, with half of all storage nodes | Chosen |
| Acknowledge a write only once its mark is on the witnesses or all replicas have it | Exact for copies of running nodes too. Rejected at first, since each write waits for its slowest replica, or for a round trip and an fsync on the coordinators. [Built later](bugs/J1-volume-snapshot.md), in place of the forwarding below. |

Each further part closes one gap:

- A start is stored by a quorum before the node acknowledges anything. That makes a copy of a stopped node detectable
  without any timing, for one round trip and one fsync per start.
- A leader with a lagging voter forwards its voters' marks, at most every 25 ms, and witnesses store them as often. Before,
  a mark took up to 2 s to become durable, and never arrived from a follower that reached no coordinator. Without the
  forwarding, 3 of 8 seeds fail.
- Coordinators repeat all marks to each other every 10 s. Otherwise replacing them one by one forgot a stopped node.
- A coordinator replays its committed catalog entries before the check. Its flushed state may name removed coordinators,
  for which it would now wait forever.

The cost: a coordinator cannot restart while another one and most storage nodes are down.

## Two accepted rollbacks in 100,000 seeds

At a532c21, two seeds started a node on a block-level rollback. Both were bugs in the product.

Seed 44953: with one follower just crashed, the other one acknowledged an entry 0.3 ms before the leader's own write finished. Only a peer's new
mark scheduled the forwarding, which thus ran before the commit and found no lagging voter. The group was idle afterwards, and no witness had stored
the leader's mark at a power loss 112 ms later. Now each commit of a leader schedules it too. A periodic timer would also do, but would wake idle nodes 40 times a second.

Seed 42366: the coordinators changed from 1, 2, 3 to 2, 3, 7 while node 2 was down, and nodes 3 and 7 stored a storage node's start. After the rollback,
that node had the former list, and took the stale node 2 and the removed node 1 for a majority. Now a node counts only if its own
catalog state makes it a witness of the caller. That alone is too weak, because a removed coordinator has no stored state and can get the former list at a restart.
So a coordinator must also have a catalog replica. Sending the catalog version in the reply would need a new wire format.

The first fix only set `MayLackMarks`, and the seed passed, but just because the other fix had changed its schedule. Replayed with this fix alone it
still failed: format version 2 was active, which lacks that field. A removed coordinator then sends its mark as a notification, and no reply.

What remains is a former majority in which no node knows of the replacement. `docs/disks.md` lists it.

## A rollback that nobody saw

Raft answers an append below its commit index with that index and compares nothing, so the intact replica diverged silently.
It now compares terms. Logs are truncated, so each database records the first index of each term for the checks before a
snapshot and a deletion.

The guess that a second leader of the same term would be rare was wrong: both histories continue from one term. On real processes,
the first comparison missed 3 of 6 forked replicas. A leader's probe now carries the checksum of the entry that it names, and each term's
record has the checksum of its first entry with data.

Stopping the replica in place was the first plan. But the same node is usually the late witness that makes the rolled-back one
drop its disk, which leaves one voter of three. So the database moves aside and the replica is rebuilt. The first test of that
lacked the last write: the stored commit index trails the acknowledgement. The whole log is now applied to the kept database,
and an idle replica stores its commit index within a second.
