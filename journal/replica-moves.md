# Replica moves and a status that means "safe"

## Problem

Repair put a second replica into a surviving zone during a zone outage, and nothing moved it back. New storage nodes got no
replica. Status had no problem in either case, nor 0.4 s after the start of a follower that lacked 800 MB; stopping the next node
then stalled writes for 3 s.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How to move | The repair's `ReplaceReplica`, from a second planner. The old replica votes until the new one has caught up. | A protocol of its own: more states to make safe. |
| What to balance | Replica counts. Every move lowers a sum of squares, so plans end; a property test checks that on 300 clusters. | Bytes or load. The key balancer changes both, and two controllers on one quantity can chase each other. Not built. |
| Growth to five coordinators | Automatic, since founding also uses all coordinators. A drain without a spare shrinks again, or else adding three and draining three would get stuck. | A setting: a new stored field and command for the same result. |
| Lag | The controller asks each replica for its applied index, and allows 300 ms to reach the leader's. | The leader's match index within 64 entries. That is up to 64 MiB, ignores unapplied entries, and is only 20 ms at 3,000 rounds/s. It remains for format version 2. |

## Results

Real processes, on a shared 32-core machine at a load average of about 50:

- Three zones failed in turn under checked load with no failed request. Each had its replicas again 6.1 to 6.4 s after its start,
  of which 5 s are the wait for a stable destination.
- A follower that lacked 100 MiB was reported safe after 1.4 s. The longest request during the leader's stop then took 9 ms.

In simulated time, 12 shards on 3 nodes spread to 6 nodes in 18 moves, the minimum.

## Wrong guess

The first `--wait-until-safe` only filtered the problems. A gateway has no replica and counts as live for 5 s after it stops, so a
rolling restart could have stopped the next one at once. The call now waits for a new heartbeat of every node.
