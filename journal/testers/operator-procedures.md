# Finds of a model tester of operator-procedures

Tested at 52eca64. The scripts are in test/reproductions/operator-procedures. Paths are below internal/.

## N221. A repeated catalog plan still keeps an old floor after an indirectly related restore (N181 is incomplete)

- **Severity:** wrong answer: revisions go backward. It needs a rare sequence.
- **Promises:** RC5, P6; docs/backup.md, "each earlier restore and catalog recovery of this data that your user has run on this machine".
- **Trigger:** cluster B was restored from a backup of A. B loses its catalog, and a plan is written. The operator restores A's backup again instead, and later repeats the plan for B's disks with the same `--output`.
- **Expected:** a refusal, as after a restore of B's own backup. **Got:** exit 0, and a first write about 12 million revisions below one of the last restore.
- **Cause:** `IsSuperseded` (tools/floorlog/floorlog.go) looks only at records that name B. `computeFloor` follows the links transitively, so the command prints a higher floor than the file that it keeps.
- **Script:** `repeated-plan-misses-restore-of-older-backup.py` (20 s).
- **Repeated:** 2 of 2. The control (B's own backup) is refused.
- **Possible fix:** use the closure of `computeFloor` in both.

## N222. `shard remove` prints `done` and exits 0 when its shard is recovered instead

- **Severity:** other: a false exit status 0. The removal continues under the successor's ID, so no data is lost.
- **Promises:** OP1, OP5.
- **Trigger:** `shard remove 2` waits for a shard without a majority. The operator runs `recover shard 2`.
- **Expected:** `done` once the keys have left, or an error. **Got:** `done: remove shard 2`, while shard 3, its successor, still owns the spans.
- **Cause:** `getRemovalProgress` (coordinator/controller/progress.go) takes every absent shard as removed. `removeShard` checks `FindReplacement`, but only at the start.
- **Script:** `shard-removal-reports-recovery-as-done.py` (25 s). It confirms a lead of the tester of upgrades and backups.
- **Repeated:** 4 of 4. The control (the absent nodes return) passes.

## N223. Once the successor is removed, a repeated `recover shard` fails forever with "repeat the command"

- **Severity:** other. The data is intact, but the check of owners, for which the command's warning asks for a repetition, cannot run any more.
- **Promises:** RC2 (can be repeated), UN6.
- **Trigger:** the operator first tries `shard remove` on the lost shard. The successor inherits that, and is gone seconds after the recovery. Then the recovery is repeated.
- **Expected:** exit 0. **Got:** exit 1, "the command was cancelled ... The recovery as shard 3 is unfinished; repeat the command to finish it".
- **Cause:** `executePlan` (cmd/kshard/recover_shard.go) waits for `Goal{AddedShard: successor}`, which `getProgress` reports as abandoned for an absent shard.
- **Script:** `repeated-recovery-never-finishes.py` (20 s).
- **Repeated:** 3 of 3. The control (no removal) passes.

## N224. A lossless catalog recovery still reports lost writes if a node was down (two more cases of N152)

- **Severity:** other (false alarm). `--wait-until-safe` fails until the operator moves a fork away.
- **Promises:** RC4, RC6, OP2. docs/disks.md says of this alarm: "Writes were lost."
- **Trigger:** one storage node is down during `shard remove 2`, and until two coordinators are lost. The plan has no `MAY BE LOST` line.
- **Expected:** no alarm, as when that node returns without a recovery. **Got:** "the replica of shard 2 on node 6 had committed writes that its group has lost".
- **Cause:** `addGroup` (tools/recovery/plan.go) records a recovery without a source for a group that owns no key. `compareWithSuccessor` (raftgroup/recovery.go) then returns `IsForked`, and ignores the lossless mark of N152's fix.
- **Script:** `removed-shard-raises-false-alarm.py` (35 s).
- **Repeated:** 3 of 3. The control (the node runs) passes. A shard that is merely empty, and has lost its majority, raised the same alarm twice on v0.4.0.
- **Second trigger:** a shard's leader is killed under load, and misses a move before the recovery. The plan says "with all its writes" of every shard, and that node raises the same alarm.
  By reading, its log ends in an earlier term above its commit index, so `compareWithSuccessor` cannot prove that it is a prefix, and again ignores the mark.
  `lagging-replica-raises-false-alarm.py` (35 s) showed it in 3 of 3. The control (the leader runs) passes.

## N225. Removing a shard does not free the disk of an almost full node (regression of the fix of N132)

- **Severity:** other. The node stays nearly full and gets no replica, until somebody finds and deletes a directory.
- **Promises:** OP5, DU16 ("writes resume by themselves"). docs/disks.md mentions the directory under "Changed memberships", but `kshard status` does not.
- **Trigger:** a running node has under 5% free, so it receives no entries. The operator runs `shard add` on other nodes, `shard remove`, and `node drain`. All exit 0. No fault.
- **Expected:** the shard's space is free. **Got:** 0 MiB freed, and `removed-shard-1-*` with the whole database. Status keeps advising "free space on it, or drain the node".
- **Cause:** `preserveUndrainedReplica` (raftgroup/deletion_check.go) keeps each replica that has missed the last moves. One from which the leader withholds entries misses them by design.
- **Script:** `removed-shard-keeps-disk-full.py` (60 s).
- **Repeated:** 3 of 3. The control (10% free) and v0.4.0 free 141 MiB.
- **Possible fix:** name such directories in the status, as for forks.

## N226. "Add disk space or shards, and repeat the command": added shards get no keys

- **Severity:** outage, prolonged by wrong advice: the restore fails at each repetition.
- **Promises:** BK7, BK9.
- **Trigger:** a restore fails with that message. The operator adds three nodes and three shards, and repeats it.
- **Expected:** exit 0. **Got:** the same error, with all spans still on shard 1.
- **Cause:** `prepareIngest` (tools/transfer/restore.go) skips the placement if an ingest is unfinished. The message is from `callShards` (gateway/ingest/ingest.go). An import uses the same code.
- **Script:** `repeated-restore-ignores-added-shards.py` (60 s).
- **Repeated:** 2 of 2. The control (`restore --abort` first) passes.

## N227. `restore --abort` does not return the disk space of the partial data

- **Severity:** other. The empty cluster stays low on space, and so keeps only 5 minutes of history. A nearly full one refuses a repeated restore until its periodic compaction, up to a minute later.
- **Promises:** BK9 (deletes the partial data), LI7.
- **Trigger:** an interrupted restore, and `restore --abort`, which prints `the cluster is empty`. No writes follow.
- **Expected:** the space is free. **Got:** after 120 s, a shard with 0 keys and 199 MB on disk, and the problem `low on space`.
- **Cause:** `resetShard` (replica/ingest.go) clears the database without setting `hasGarbage`, so `shouldReclaimSpace` (raftgroup/reclaim.go) starts no compaction unless the disk is nearly full.
- **Script:** `aborted-restore-keeps-disk-space.py` (150 s).
- **Repeated:** 2 of 2, and in two runs with other sizes. The control (a range delete and a Compact call) passes.
- **Possible fix:** set `result.hasGarbage` there.

## N228. Beside one nearly full node, a short outage of another node ends an import (regression)

- **Severity:** outage of the migration. The copy starts again from the beginning, and the error advises adding disk space or shards.
- **Promises:** IM5, IM2; docs/migration.md, "a storage node fails: [action] None ... Each call is retried for 2 minutes".
- **Trigger:** one of three storage nodes has 15% free, with which the import works. Another is down for 5 s.
- **Expected:** exit 0. **Got:** exit 1 at etcd's next write, with `shard 1 is nearly full`.
- **Cause:** `IsNearFull` (raftgroup/group_space.go) is true for as long as the majority needs the full node, so it can be transient. `callShards` (gateway/ingest/ingest.go) makes `StatusNoSpace` a final error.
- **Script:** `node-restart-fails-import-beside-full-node.py` (25 s).
- **Repeated:** 2 of 2. The control (no full disk) and v0.4.0 pass.
- **Related:** with one small disk of three and no fault, 1 of 3 restores failed with the same error, on an overloaded machine.
- **Possible fix:** retry that status for the 2 minutes.

## N229. `recover shard` selects nodes on which the shard does not fit, and again when it is repeated

- **Severity:** outage. The shard stays down although enough nodes have space, and the command waits with only `shard 2 is electing a leader`.
- **Promises:** RC2; docs/recovery.md, "It needs ... as many running storage nodes as the shard has replicas".
- **Trigger:** a shard of 120 MiB has one survivor. Two other storage nodes have 111 MiB free, which is not "nearly full", and two have 6 GiB.
- **Expected:** a successor on the large nodes. **Got:** one on the small nodes, which refuse the copy. No repair starts without a leader. Recovering the successor selects the same nodes.
- **Cause:** `planRecovery` (coordinator/controller/admin_recovery.go) passes all hosts to `SelectSuccessorNodes`, which ignores space. Repairs and drains use `listSparesWithSpace`. By reading, `addSuccessor` (tools/recovery/plan.go) has the same gap.
- **Script:** `shard-recovery-selects-small-disks.py` (100 s).
- **Repeated:** 3 of 3. The control (large disks) passes 2 of 2. On v0.4.0 the first recovery failed too; the small nodes then went down, so the second succeeded.
- **Workaround (run once):** status names the missing space and advises a drain. That alone does nothing, but `node drain --no-wait` of both nodes and then `recover shard` of the successor works.

## Runs without a find

No run lost an acknowledged write or returned a wrong value. The machine was heavily loaded, so no latency was judged. Except for the first, these used throwaway scripts.

- 1 run of upgrade-and-backup/`random-operations.py` from v0.4.0, of 7 minutes.
- 24 random histories from v0.3.0 or v0.4.0 to this release, with returns to v0.4.0. Each release ran moves, replacements of nodes and shards, erased disks, restores and recoveries.
  Current and past lists were compared with a model after each step. Two ended early on v0.4.0's alarm of N224.
- 17 more with undos, and with catalog recoveries after a node had missed moves and shard removals. They tolerated the forks of N224.
- 3 returns to v0.4.0 after recoveries in format version 4. 3 returns (coordinator, storage node, gateway) between the probe of `finish-upgrade` and its commit, under load: the old program was refused, and the new one rejoined.
- 3 imports with multi-key transactions, range deletes, revoked leases, an erased disk, a drain and a new shard. Past lists, counts and watches equalled etcd's, also after moves and a restart.
- Import, move, backup, `recover shard --backup` and restore of binary keys, empty values and objects of 1.9 and 3 MB. One of 9 MB is refused.
- Restore and import into a cluster that a range delete or `recover shard --empty` had emptied.
- 3 undos of 24,600 keys, and several backups and `recover shard --backup`, during kills and pauses.
- 3 loads of 40,000 objects into etcd with `--allow-lower-revisions`, two with a pause or a kill of etcd, and an import of the result.
- 255 `backup --time` during kills and pauses of coordinators: none selected a later state.
- Partial backups and recoveries beside a dead shard under load. Drains, shard removals and a recovery from nodes with 3% free.

## Leads

- The gaps of `backup --time` add up over all outages since that time: up to 46 s after outages of at most 6 s each. docs/backup.md names only one outage.
- An undo writes one object at a time if types alternate in creation order. Under faults, 24,600 keys took 100 to 180 s, with kube-controller-manager stopped.
- An import exits 0 with objects above `--max-request-bytes`, up to at least 3 MB, without a warning. By reading, no API server can update them, and an undo stops at the first one.
- After `recover shard --backup`, the warning says to repeat the command for the check of owners, but that needs `--empty` instead.
- By reading: disk pressure shortens no history during an import, so a long one can fill a disk that a serving cluster would not.
- By reading: `--namespace` misses the objects of an aggregated API server whose prefix is below `key_prefix`.
- Not run: kube-apiserver, TLS, zones, slow links, and the return to etcd with a raised revision.
