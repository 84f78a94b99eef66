# The catalog

## Problem

Every node needs the node list, the replica sets and the routing table. With 1,000 nodes and 300
shards the state is 172 KB, and forming the cluster takes 1,300 changes. Sending the state for each
change would be about 100 GB (calculated). Yet a gateway holds writes during a move until it learns
the new route, so that one change must arrive within milliseconds.

## Distribution

| Option | Verdict |
|---|---|
| The whole state for each change | Not built; see above. |
| Keep recent states and compare two for each request | Each retained state holds its own node list. Not built. |
| Records, and the keys that each version changed | Chosen. One comparison for each command yields both the database writes and the deltas. |

Any replica answers long polls. Replies go out in rounds, 250 µs apart for each registered node and
at least 10 ms; a gateway gets changes of routing and compaction at once. A gateway polls two
coordinators, so that a paused one costs nothing. Each heartbeat reply carries the leader's version,
and a node that stays behind it fetches from the leader and changes its source.

`TestLargeClusterFormsWithDeltas`, with three real replicas in simulated time, nodes starting within
one second, and shards added one by one. The simulator charges nothing for CPU or bandwidth. The
second row is the same test with larger constants.

| Nodes, shards | Time | Messages | Bytes | State | Idle |
|---|---|---|---|---|---|
| 300, 90 | 1.3 s | 13,323 | 20 MB | 52 KB | 790 messages/s |
| 1,000, 300 | 1.9 s | 29,123 | 181 MB | 172 KB | 2,689 messages/s |

Each node receives the state about once (181 MB against a minimum of 172 MB for this encoding).
Records are JSON, which lets later versions add fields. A binary or compressed form is the next step
if formation is bound by the coordinators' bandwidth.

## Commands apply at most once

Making each command idempotent was the first plan. It fails for "start a move" or "enqueue a
placement", whose delayed copy is valid again after the first has finished, and it lets a copy
succeed after the caller was told of a refusal. So the state machine keeps the outcomes of the last
4,096 requests, and refuses a request that began before the oldest of them. Commands still check
their preconditions, because a call that timed out can apply once, late.

## Founding

The founding record is the first command in the log, not the group's seed. A replica that starts
empty therefore needs nothing but the log or a snapshot, and no node sees a state that was not
committed. The lowest coordinator founds only if all configured coordinators answer and no node that
it can reach, or that polls it, knows a cluster. If all coordinators lose their disks while every
other node is down, a second cluster does form; the old nodes then refuse its state.

## Compaction by age

The leader commits (elapsed time, revision) samples about ten times for each retention period, and
at least every 10 s. They are outside the published state, so an idle cluster's version is constant.
Elapsed time stops while there is no leader, and only 512 samples are kept; both only delay
compaction. In a test with 2,000 samples, thinning added under 5% to any age.

## A defect that the fault test found

The test restarts, pauses, erases and replaces coordinators on a lossy network. Its first 8 seeds
passed, but 9 of 150 hung: after coordinators 2 and 3 had been replaced by other nodes, node 1 came
back empty and asked only its configured coordinators, which had no replica and refused. They now
give their cached state to a node that has none. 400 seeds pass. A node still cannot join if all of
its configured coordinators are gone; its configuration must then name a current one.
