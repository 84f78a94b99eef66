# Finds of a model tester of promise-record (kshard 46b2496)

Paths are under `internal/`, and scripts under `test/reproductions/promise-record/`. Causes come from reading the code and the logs.
Each node has its own network namespace and `/dev/shm`. `packet-router` delays or drops IP packets. Other work loaded the machine heavily.

## N131: a snapshot from when the cluster had one node passes the disk check, and serves

- **Severity:** lost write, wrong answer. **Promise:** P1, AP2, DU3, DU4.
- **Trigger:** a cluster starts as one node, whose volume gets a snapshot. It grows to three nodes with all roles (`shard add --replicas 3`, `shard remove 1`).
  Over 15 s later, node 1 boots on the snapshot while both others run. Its links work 3 s after its start.
  If its former cluster file returns too, no network fault is needed (`OLD_FILE=1 CUT_SECONDS=0`).
- **Got:** 54 to 60 of 60 reads return an overwritten value, and as many acknowledged puts are lost. No fork or quarantine remains.
  Without the network fault, 7 to 12 of each. If node 1 restarts once while cut off, it still serves the old value 15 s after its links return.
- **Cause:** the snapshot's catalog lists no witness and no Raft peer, so `awaitQuorum` (`raftgroup/disk_check.go`) returns at once.
  `getWitnesses` (`server/node`) ignores the other coordinators of the cluster file. After a further restart, `Start` can be above the witnesses' mark, and `isBehind` is false.
- **Known issues:** the README's first item needs every node that knows better to be down. Here all run.
- **Repeated:** 3 of 3 with cuts of 2.5 to 5 s, and 2 of 2 with the former file. With the current file, a cut of 1 s and round trips up to 0.3 s did not show it.
- **Control** (snapshot from after the growth): exit 0, 3 of 3.
- **Script:** `snapshot-from-before-growth-serves.py`, 40 s.
- **Possible fix:** without a boot record, also wait for the coordinators that only the cluster file names. Always allow 1.5 s for objections.

## N132: intact nodes adopt the forked catalog of a refused node, and delete all their data

- **Severity:** lost write: the whole store, from the rollback of one disk of three. **Promise:** P1, DU1, DU3, DU15.
- **Trigger:** N131, where node 1 gets 25 or more Compact calls while it is cut off, so that its catalog version passes the real one.
  Its links return, and it detects the rollback and quarantines its store. Nodes 2 and 3 are then restarted with SIGTERM, one after the other.
- **Got:** each logs `deleted replica shard=2` within 0.2 s of its start, and keeps no fork. No replica of the only shard remains.
- **Cause:** three steps.
  1. The node's `cluster.View` outlives the quarantine of the disk that it came from, and `handlePoll` (`coordinator/catalog/machine.go`) serves it to starting nodes.
  2. `applyDelta` and `publishState` (`coordinator/catalog/subscription.go`) accept any higher version from any node, even over the local catalog replica.
  3. `canDeleteReplica` (`raftgroup/deletion_check.go`) returns true for a shard that the state does not list, although that state has never created the shard.
- **Repeated:** 6 of 6, two of them with `RESTART=1`. v0.4.0 fails too (1 of 1).
- **Control** (snapshot from after the growth): exit 0, 2 of 2. `COMPACTION_COUNT=0` also exits 0.
- **Script:** `forked-catalog-deletes-intact-replicas.py`, 80 s.
- **Possible fix:** discard the view, or exit, at a quarantine. Delete a replica only if the state has allocated its shard ID and replica ID. Both also help with any other fork of the catalog.

## N133: a move copies at most 1 MiB for each round trip to a follower (a remainder of N33)

- **Severity:** other. **Promise:** MV2 (at least 4 MiB/s), LV11.
- **Trigger:** the source's replicas are 0.3 s apart. The destination is near its leader. There is no load and no fault.
- **Got:** 2.8 and 3.0 MiB/s, where v0.4.0 copies 8.5. At 1.2 s, 0.68 MiB/s. At 0.15 s, 4.9 MiB/s.
- **Cause:** `serveNextExport` (`replica/move_source.go`) still waits for each `confirmExport`, and `maxScanBytes` (`replica/move_pipeline.go`) limits the chunk to 1 MiB.
- **Repeated:** 3 of 3. **Control** (no delay): 20 MiB/s, exit 0.
- **Script:** `distant-follower-limits-move-rate.py`, 80 s.

## N134: a failover over slow links exceeds the stall limit

- **Severity:** outage. **Promise:** LV1 (10 s plus 20 round trips), LV11.
- **Trigger:** all nodes are 1 s apart, and the shard's leader is killed. One put starts each second.
- **Got:** the next put is acknowledged after 33.5 and 34.1 s, with a limit of 30 s. v0.4.0 takes 9.8 to 18.0 s in 8 failovers.
  Other runs had 28.0 s at 0.8 s (limit 26 s), 39.4 s at 1.2 s (limit 34 s), and 38.6 s with only one of three nodes 1.2 s away.
- **Cause:** not fully established. `voteGate` adds two round trips to each election, but `voteWait.getRemaining` (`raftgroup/vote_wait.go`) still starts at 150 ms. The slow failovers whose logs were read took five terms.
- **Repeated:** 2 of 3 runs, or 2 of 7 failovers. **Control** (a follower is killed): at most 6.3 s, exit 0.
- **Script:** `distant-failover-exceeds-stall-limit.py`, up to 4 minutes.

## N135: at a round trip of 1.2 s, leaders keep resigning, and a move of one key does not finish

- **Severity:** outage. **Promise:** LV11, LV1, MV2.
- **Trigger:** all nodes are 1.2 s apart, and one is down. One put starts each second. No further fault follows.
- **Got:** in 150 s, 10 to 15 leaderships of five groups ended, and writes stalled for 28.6, 32.4 and 41.5 s (limit 34 s).
  A move of one key had not finished after 120 s, and writes stalled for up to 62 s meanwhile.
- **Cause:** not established. The quorum check (`quorumCheckTicks` in `raftgroup/election.go`) is 1 s, so one round trip without TCP window would fail it. Each election then takes as long as in N134.
  `unreachableTimeout` and `fenceTimeout` (`coordinator/controller/move.go`) grow by at most two round trips, and a fence takes four to five.
- **Repeated:** the resignations in 3 of 3 runs, of which one exceeded the limit. The move failed in 5 of 5 runs, and in 1 of 3 with all nodes up.
  v0.4.0 also resigns (14 times, longest stall 21.8 s), and its move failed in 1 of 2. At 0.8 s one leadership ended, and moves finished. The machine's load may contribute.
- **Control** (0.2 s): no resignation, and the move finishes. Both exit 0.
- **Scripts:** `distant-move-does-not-finish.py` and `distant-leader-resigns-without-fault.py`, 4 minutes each.

## The record

`check-record.py` injects faults and operator commands. `record-check` loads the cluster and checks every response. Its load and most checks come from an earlier tester's `history-check`.
The fault injector and the checks of compacted reads, compacted watches and expiry delay are new. With `-plant`, it detected all 18 planted violations; none of those tests the new checks.

About 20 runs of 100 to 200 s had 670,000 acknowledged changes, 2.2 million responses and 2.2 million events. **None showed a lost write or a wrong answer within the promises.**

- **Layouts:** separate coordinators; three nodes with all roles; five replicas; three zones; 66 shards; one replica; one to six coordinators; a mix with v0.4.0; nodes of 256 MiB.
- **Faults:** SIGKILL, SIGTERM, pauses, cut, one-way, lossy and delayed links, resets, frozen and slow disks, power loss with and without torn sectors, corrupt files, wipes,
  and snapshots or copies restored while the other holder is down. They ran beside moves, splits, drains, shard removals, coordinator replacement, lease expiry and compaction.
- **Covered:** P1 to P4, P6, P8, B1, DU1, DU2, AP2, AP3, AP5, AP6, LI1 to LI3, WA2, WA5, WA8, LE2, MV1, LV1, LV8.
- **Partly covered,** mostly by their effect on answers: P7 (no clock skew), B4, DU3 to DU5, DU8, DU9, AP7, AP9, LI4, WA3, WA4, WA6, LE1, LE4 (3 s without faults, 15 s with them), MV3, LV10, UP2, OP3 to OP7.
- **Not covered:** P5 and LV7 (an outage of a majority excuses all shards), P9, B2, B3, B5, the other DU, AP, LI, WA, LE, MV, LV, UP and OP promises, and all of FC, SE, BK, IM, UN, RC, ST and CF.

Some runs exited 1 for reasons that are no find:

- A repair had put two replicas into one zone, as documented, and the injector then wiped that zone. It now avoids that; this change has not been run.
- The expiry check counted outages, the last watch used a connection in backoff, and resolved alarms counted as problems. All three are corrected.
- A drain waited for a penalized spare, as documented. With one replica, status is never safe.
- The stall checks allow 10 s whatever the delay, and probes time out after 3 s, so `--delay-ms 500` gives false stalls.

## Leads

- N132 from other forks of the catalog: `--accept-copied-disk`, or the known rollback of two coordinators.
- A volume is cloned to another machine and accepted there while one coordinator is down. The original still matches the first machine's boot record.
- Storing a mark does not raise a witness's sequence number, so a witness may pass its check after a rollback that lost only marks.
- While a drain waited for a penalized spare, status said `no problems`. For a majority in one zone, it asks for a spare in another zone although such nodes are live.
- With one-way delays of up to 0.5 s, `status --wait-until-safe` did not succeed within 60 s under load.
- Not run: clock skew, TLS, the bounds of LE4, LE5, LV2 and LV5, and LI7.
