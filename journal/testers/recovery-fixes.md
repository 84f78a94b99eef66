# Finds of a model tester of recovery-fixes (at 5325ca8)

`PROGRAM=kshard-v0.4.0` runs a script with that release. The scripts are in `test/reproductions/witness-fixes` and `disk-fixes`.

## 1. A repeated catalog recovery forgets a rollback, and loses an acknowledged write (caused by N51)
- Promises: P1, RC1, RC4 ("Steps 3 to 5 can be repeated"), DU3.
- Trigger: two coordinators are lost. Node 4 is back on a volume snapshot. Nodes 5 and 6 are intact, and 6 missed the last write. The operator runs inspect, plan and apply twice before any start (docs: after a crash, or "A report was wrong"). Node 5 starts 8 s after the others.
- Expected: `new`. Got: `old`. The second plan no longer mentions node 4 and says "Shard 1 continues with all its writes". Nodes 4 and 6 elect a leader, and node 5 becomes a fork.
- Cause: tools/recovery/disk.go:199 (`AcceptDisks`) deletes the only evidence. The next `inspect` has no `WitnessedSequences` for that disk, so `hasRollback` is false and the group is kept.
- Repeated: 2 of 2. The control (one pass) passes. v0.4.0 passes: regression.
- Script: `repeated-plan-forgets-rollback.py` (30 s).
- Fix: keep the deleted marks in `appliedPlan` and report them while the node has not run; also record "rolled back" on that disk itself.

## 2. One rolled-back disk leaves a shard with an intact majority without a leader, if its copy does not fit (caused by N51)
- Promises: P8, RC4.
- Trigger: one shard fills 55% of each storage disk. Two coordinators are lost, and node 4 is back on a snapshot. Nodes 5 and 6 are intact; 6 is one write behind (usual under load). The catalog is recovered once.
- Expected: the shard serves. Got: no leader after 60 s, and no progress: nodes 4 and 6 log `a snapshot waits for disk space`. The plan gives no warning (it says "was in a move or a repair", which is also untrue).
- Cause: `hasRollback` (tools/recovery/group.go:66) forces a successor. Only a replica with exactly the source's log founds it (raftgroup/recovery.go `canReplaceSource`). The others need a snapshot beside their old replica, which `compareWithSuccessor` deletes only once a majority of the successor has the data: a deadlock. By reading, a recovery during a move or repair has it too, also in v0.4.0.
- Repeated: 2 of 2. The control (no rollback) serves at once. v0.4.0 serves too: regression.
- Script: `successor-does-not-fit.py` (120 s).
- Fix: keep a group whose intact voters are a majority, and give the rolled-back voter `absentDisk` (apply removes or forks that replica); or let a replica whose log is a prefix of the source's found the successor from its checkpoint.

## 3. An almost full node fills its disk if it restarts while another replica is down (N72 is incomplete)
- Promises: P8, docs/operations.md "Under 5%".
- Trigger: plain writes take node 6 (500 MiB) to 5%. All storage nodes are killed, as in a power loss. Nodes 4 and 6 start 7 s before node 5.
- Expected: node 6 lags, or gets only a backlog that fits. Got: it halts with ENOSPC at 0 MiB free, and its ballast is gone. Later starts succeeded, with 5 to 14 MiB free.
- Cause (by reading): raftgroup/group_space.go:60. Without `hasQuorum`, a backlog that `isTooLarge` is withheld only below `FloorAppend`, and the released ballast lifts the node above that.
- Repeated: 2 of 2. The control (node 6 starts last) passes. So does one run with 1,000 MiB: only small disks fail. v0.4.0: not run; it withholds nothing (J23).
- Script: `restart-beside-absent-node-fills-disk.py` (120 s). `space_cluster.py` and `store-client` are unchanged copies from disk-fixes.
- Fix: with `MayLackBallast`, withhold whenever `isTooLarge`; sending it cannot restore the quorum.

## 4. Stopped gateways hide the pauses of a storage node (caused by N36; minor)
- Promise: MV11, docs/balancer.md#nodes-that-fail.
- Trigger: two of three gateway-only nodes get SIGTERM (a scale-down). The only storage-only node is then paused three times for 8 s.
- Expected: `failure_count` 3 and a penalty. Got: none. Crashes still count, by their start ID. By reading, it lasts for `dead_node_timeout`.
- Cause: controller/penalties.go:54 (`detectIsolation`) counts nodes that announced their stop, and old silence, as evidence of a partition.
- Repeated: 2 of 2. The control and v0.4.0 pass.
- Script: `stopped-gateways-hide-pauses.py` (50 s).
- Fix: leave `isStopped` and dead nodes out of both counts.

## 5. After one recovery with repeated steps, a restore issues lower revisions (same kind as N10 and J6)
- Promises: P6, BK11. docs/backup.md asks for `--min-revision` only after more than one recovery.
- Trigger: backup; one catalog recovery whose steps 3 to 5 run twice before any start; later, a restore of that backup into a new cluster.
- Expected: a revision above 65526084297545. Got: 64426585667321, 2^40 lower.
- Cause: tools/recovery/plan.go `initializeState` takes `PlannedRevision` as last known, so each applied plan adds a jump. `ComputeRestoreFloor` allows for one plan.
- Repeated: 2 of 2. The control (one pass) passes. v0.4.0 has it too.
- Script: `repeated-plan-exceeds-restore-floor.py` (20 s).
- Fix: the jump may be necessary, since a lost disk may have run with the first plan. Then let the plan say that earlier backups need `--min-revision`, and count each applied plan in docs/backup.md.

## 6. A rolled-back replica raises a false `unknown_entries` alarm after a lossless recovery (caused by N51; minor)
- Promises: RC6 (deleted if the new shard has its whole log), OP2.
- Trigger: node 4 is killed right after a write and snapshotted. The shard has an election. A catalog recovery later uses that snapshot beside two intact replicas.
- Expected: a safe cluster. Got: "had committed writes that its group has lost", a `fork-shard-*` that keeps its space, and a failing `--wait-until-safe`. Nothing was lost.
- Cause (by reading): raftgroup/recovery.go `compareWithSuccessor` takes an earlier term's log for a fork unless the stored commit index covers its end. N51 now sends every rolled-back replica there.
- Repeated: 2 of 2, and in the control of find 1. With 1 s between the write and the snapshot, 0 of 2. The control and v0.4.0 pass.
- Script: `rolled-back-replica-raises-false-alarm.py` (45 s).
- Fix: ask the successor (`deletionQuery`, term history) also in that case.

## 7. Without any coordinator, a plan keeps a rolled-back voter and loses a write that an intact disk has
- Promises: RC1, RC4. It takes several faults at once.
- Trigger: node 6 is down. All nodes crash right after a write, and all coordinators lose their disks. Node 4 returns on a snapshot of its running process from before the write. One pass of the recovery; node 5, which has the write, starts 8 s late.
- Expected: `new`. Got: `old` after "Shard 1 continues with all its writes". Node 5 becomes a fork.
- Cause (by reading): node 5 had not yet stored node 4's mark, and only the lost coordinators had. `keepGroup` then lets the two shorter logs elect a leader.
- Repeated: 2 of 4; it depends on timing. One run with 2 s before the crash passed, as does the control. v0.4.0 has it too (1 of 1).
- Script: `plan-without-coordinators-keeps-rolled-back-voter.py` (30 s).
- Fix: without a majority of the witnesses, keep a group only if a majority has the longest log. That would also cover find 1, but needs the fix of find 2.

## Leads
- `inspect` ignores the boot record. With all three disks on snapshots or copies, two from the same moment, the plan said "with all its writes", and 24 of 79 were lost (once).
- N53: a survivor that is in an earlier, interrupted restore is opened although the surviving catalog is in a later one (by reading).
- N35 checks only the peer certificate, not another node's client-port certificate (by reading).
- N71: other shards' backlogs may take the space that a deleted database freed for its snapshot (not run).
