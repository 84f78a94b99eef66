# Finds of a model tester of core-record (kshard 52eca64)

Paths are under `internal/`. Scripts are in `test/reproductions/promise-record/`, whose harness and checker they share, unless another directory is named.
Causes come from reading the code and the logs. Other work loaded the machine heavily. N206 and N207 need no fault.

At 0b57356, after the first fixes, the scripts of N201 to N205 passed once each (N204 with 4.5 MiB/s). N206 and N208 still failed, and N207 was not run again.

## N201: a snapshot from a cluster of one node serves if later nodes reuse removed IDs (a remainder of N131)

- **Severity:** lost write, wrong answer. **Promise:** P1, AP2, DU3, DU4.
- **Trigger:** a cluster of one node adds storage nodes 2 and 3, drains and removes them, and gets a volume snapshot. It later grows to three nodes with all roles, with the same IDs.
  Node 1 boots on the snapshot, with the **current** cluster file, while both others run. Its links work 3 s after its start.
- **Got:** 48 to 54 of 60 reads return an overwritten value, and 48 to 53 acknowledged puts are lost. A `quarantine-1` directory remains.
- **Cause:** `listUnlistedNodes` (`server/node/storage.go`) omits the nodes that the snapshot's own catalog has in `RemovedNodes`, so the disk check asks nobody. By reading, the same holds for nodes that it lists as drained.
- **Known issues:** the README's item needs the former cluster file.
- **Repeated:** 3 of 3. One run without the cut passed. **Controls:** a snapshot from after the growth, and `NEW_IDS=1`, both exit 0.
- **Script:** `snapshot-with-removed-node-ids-serves.py`, 70 s.
- **Possible fix:** wait for every node with a disk that the file names. The procedure of a removal deletes the node from the file.

## N202: a move of idle keys to a shard that needs over 0.5 s for a commit is aborted each time

- **Severity:** outage of moves. **Promise:** MV2, LV11.
- **Trigger:** the destination's replicas are 0.7 s apart, and near the controller and the source. One key moves, without writes.
- **Got:** 8 aborts in 120 s, with `shard 2 answered step "confirm" with "unavailable"`. Each discards the copy; one at 0.6 s discarded 100 MiB.
- **Cause:** `confirmCopy` (`coordinator/controller/move.go`) allows 500 ms, or four times the latency of the last poll or of the source's fence. None of these includes a commit of the destination, which the confirmation needs. By reading, slow disks have the same effect.
- **Repeated:** 2 of 2, and 1 of 1 with v0.4.0 at 0.55 s. If the followers are distant from all nodes, the leadership usually moves to them, and the move then ends (6 of 6 runs ended).
- **Control** (0.3 s): moved in 2 s, exit 0.
- **Script:** `move-to-distant-shard-never-ends.py`, 150 s.

## N203: one distant coordinator prolongs the fence of an abandoned range delete to 24 s

- **Severity:** outage. **Promise:** LV1, LV8. The shard, two coordinators and the client's gateway are near each other, so the limit is 10 s.
- **Trigger:** one of three coordinators is 1.2 s away. A gateway dies between the start and the commit of a range delete.
- **Got:** a put in the range, through another gateway, takes 24.2 and 24.3 s. Without the fault it takes 0.05 s.
- **Cause:** `health.GetMaxRoundTrip` (`net/health/nodes.go`) takes the longest round trip to any node, needed or not. `deletionController.synchronizeTasks` waits for 5 s plus 16 of those.
- **Repeated:** 2 of 2. **Control** (no delay): 5.3 s, exit 0.
- **Script:** `distant-node-prolongs-deletion-fence.py`, 60 s.

## N204: the destination of a move stores about 1 MiB for each round trip to its followers (a remainder of N33 and N133)

- **Severity:** other. **Promise:** MV2 (at least 4 MiB/s), LV11.
- **Trigger:** the destination's replicas are 0.4 s apart. There is no load and no fault.
- **Got:** 2.2 and 2.3 MiB/s. With all nodes 0.5 s apart, 1.0 and 1.2 MiB/s. In one of those the destination's leader lost its leadership during the first chunks, and in the other a move was aborted with `copied nothing for 30s`.
- **Cause:** `importWindow.waitForCount` (`replica/move_destination.go`) allows `maxPendingBytes`, 1 MiB, of unapplied chunks.
- **Repeated:** 2 of 2. **Control** (the same delay in the source instead): 8.9 MiB/s, exit 0.
- **Script:** `DISTANT_DESTINATION=1 ROUND_TRIP_MS=400 distant-follower-limits-move-rate.py`, 90 s.

## N205: a move from a shard that is over 1 s away never ends (a remainder of N135)

- **Severity:** outage of moves. **Promise:** MV2, LV11 (up to 1.2 s).
- **Trigger:** the source's replicas are in a second site, 1.1 s away. The controller is near the destination's leader. One key moves, without writes or faults.
- **Got:** every attempt is aborted with `shard 2 copied nothing for 30s`, three in 120 s. With three sites that are 1.2 s apart, one of four moves was aborted twice in that way.
- **Cause:** the destination's lag is at least one round trip to the source. `waitUntilCaughtUp` (`coordinator/controller/move.go`) caps `allowedLag` at 1 s plus four calls to the *destination*,
  and raises it by only 0.5 ms for each poll. A complete copy makes no progress, so `stallTimeout` ends it. One key took 21 s at 0.6 s, and 30 s at 0.8 s.
- **Repeated:** 2 of 2, and 1 of 1 with v0.4.0. **Control** (0.3 s): moved in 10 s, exit 0.
- **Script:** `move-from-distant-shard-never-ends.py`, 150 s.

## N206: `shard remove` without a fault leaves the shard's data on its nodes forever (caused by the fix of N132)

- **Severity:** other. The disk space is never returned, Secrets stay on disk, and status says `no problems`.
- **Promise:** OP5 ("moves its keys away ... and deletes it"). `docs/disks.md#changed-memberships` keeps a replica only on "a node that missed the moves".
- **Trigger:** `kshard shard remove` on three healthy nodes that are 4 or 30 ms apart.
- **Got:** five removals left 5 to 10 `removed-shard-*` directories, often on all three nodes. Each had the whole last span, 10 MB.
- **Cause:** `RemoveShard.apply` (`coordinator/catalog/shard_commands.go`) does not wait for the source's release, and `removeDrainedShards` can run it as soon as the last move is committed.
  `preserveUndrainedReplica` (`raftgroup/deletion_check.go`) then finds stored spans, and keeps the replica.
- **Repeated:** 2 of 2 at 30 ms, 1 of 1 at 4 ms, 0 of 1 without a delay. v0.4.0 passes. **Control** (the keys move away 2 s earlier): exit 0.
- **Script:** `shard-removal-keeps-replicas.py`, 45 s.
- **Possible fix:** wait for the release while the shard has a leader.

## N207: parallel range deletes of single namespaces starve every list of the type

- **Severity:** outage. **Promise:** P9, LV1. `docs/etcd-api.md#deleting-a-range` lets a read wait until its shard has finished, which takes about 2 s here.
- **Trigger:** Pods are split over three shards. Three clients each delete 14 namespaces of 10,000 Pods, one after the other. There is no fault.
- **Got:** a list of Pods with `--limit=1` gets no answer for 36 to 40 s, until the deletions end or its own 40 s timeout. The longest deletion takes 4 to 7 s.
- **Cause:** the hidden intervals of the shards overlap, so every snapshot is inside one, and `replaceHiddenSnapshot` (`gateway/list_deletion.go`) repeats until its timeout. clientv3 then retries.
  `exclusiveDuration` (`gateway/rangedelete/deleter.go`) separates only deletions that are shorter than 500 ms.
- **Repeated:** 3 of 3, one of them with two shards. Two clients with namespaces of 4,000 Pods did not show it. **Control** (one client): at most 7.4 s, exit 0, 2 of 2.
- **Script:** `test/reproductions/range-deletes/parallel-deletions-starve-list.py`, 3 minutes.

## N208: an idle cluster is never safe while a follower is 0.8 s or more from the controller (minor)

- **Severity:** other. It blocks the documented rolling restart. **Promise:** ST1, and the definition of safe in `docs/operations.md#restart-nodes`. OP2 itself promises only "only if".
- **Trigger:** one follower is 0.9 s away. Nothing writes. It also occurred with all three replicas in one site, 0.8 s from the coordinators.
- **Got:** `status --wait-until-safe 45s` fails with `shard 1 has a lagging replica`.
- **Cause:** `markLaggingReplicas` (`coordinator/controller/replica_lag.go`) gives the followers of a data shard 750 ms to answer, whatever their round trip. A comment suggests that this is deliberate for leadership transfers.
- **Repeated:** 2 of 2, at 0.9 and 1 s. **Control** (0.3 s): exit 0. So is 0.7 s.
- **Script:** `distant-follower-is-never-safe.py`, 70 s.

## The record

`record-check` now also checks that range deletes are atomic, that "deleted no key" is true, that only a range delete explains an early `compacted` error,
and that a Compact applies on every gateway under faults. It grants leases throughout, scales its limits with the round trip, and checks P5 (`--scopes events`).
The atomicity check reports v0.4.0 with `-old-format=false`, and `-plant` still gives no wrong verdict in 19 cases. The other new checks have no planted violation.

13 runs of 150 to 300 s had 300,000 acknowledged changes and 5,300 range deletes. **None showed a lost write or a wrong answer.**

- **Layouts:** separate coordinators; three nodes with all roles; five replicas; 66 shards; a mix with v0.4.0; nodes of 256 MiB; round trips of 0.5 and 1.2 s.
- **Faults:** SIGKILL, SIGTERM, pauses, cut, one-way, lossy and delayed links, resets, frozen and slow disks, power loss, corrupt files, wipes, snapshots and copies, and changes of the coordinators. They ran beside moves, splits, drains, and shard additions and removals.
- **P5:** while the shard of Events had no majority for up to 25 s, other keys waited at most 1.4 s.
- **N131 and N134:** the script of N131 passes. Twelve failovers with near voters or one distant node, at 0.6 to 1.2 s, and seven restarts at 1.2 s stayed within the limit.
- **Not covered:** clock skew, TLS, P9's memory limits, B2, B3, B5, the bounds of LE4, LE5, LV2 and LV5, and all of FC, SE, BK, IM, UN, RC, CF and ST except N208.

Three of those runs exited 1 for reasons that are not counted as finds:

- With `--overlap`, status was not safe while the links kept changing.
- Two range deletes over several shards took 12 and 14 s among continuous other deletions and moves. The documents let them wait.
- At 1.2 s, probes exceeded 34 s. Each probe is three sequential requests, the delay began suddenly, and the only gateway was killed three times. The stalls were not examined one by one.

Two earlier runs with the former checker reported reads inside range deletes, and one a stall from a fault 1 s after a wiped node's start. The injector now excuses stalls until such a node has its replicas.

## Leads

- A range delete of two keys took 34.8 s without a fault at 1.2 s, and up to 28 s in other layouts. Requests in its range time out after 20 s.
- A range delete over several shards is not queued, so continuous smaller ones can starve it.
- Two snapshots from when the cluster had two nodes, restored after its growth to five: `UnlistedNodes` is empty unless there is one coordinator.
- N132 with the fork of N201, once that fork has allocated as many IDs as the real catalog.
- After a coordinator's loss at 1.2 s, a lease grant took 22 s, where a put took 1.7 s.
