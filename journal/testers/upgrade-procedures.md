# Upgrade procedures

A model tester ran upgrades and the operator's commands at 10cbbfa6. The scripts are in test/reproductions/upgrade-procedures.
No run lost an acknowledged write, apart from those that a restore or a recovery gives up.

## N411 (outage): a coordinator's first start on this release counts as a restart of its machine

- **Promise:** P7, P8, UP1. CHANGELOG.md says that only a node "whose machine has restarted" waits for both others: "A restart of the process does not, if `/dev/shm` outlasts it."
- **Trigger:** three nodes have all roles and run v0.4.0. After `--wait-until-safe`, node 1 is stopped for its upgrade. Node 3 dies, and node 1 starts this release. No machine restarts.
- **Result:** two of three nodes run on intact disks, and nothing is served (90 s observed). Node 1 logs `the machine has restarted`, and asks for `--accept-copied-disk`.
- **Cause:** v0.4.0 writes no boot record, so `openSuspicion` leaves `isDiskCurrent` false and the check needs a read quorum. This is a further trigger of the known issue of restarted machines, and docs/upgrades.md does not name it.
- **Script:** `upgraded-coordinator-waits-for-dead-node.py`, 2 of 2. Both controls serve after 2 s: a second start of this release, and a start of v0.4.0.
- **Without a fault:** an upgraded sole coordinator waits in the same way for a node that v0.4.0 has removed, if the operator has left that in the cluster file.
  `upgraded-sole-coordinator-needs-removed-node.py`, 2 of 2. The control, a restart of v0.4.0, passes.

## N412 (failed command, regression): in format version 5, a nearly full shard refuses `restore --overwrite`

- **Promise:** UN1, DU16: a nearly full shard accepts updates that add less than 4 KiB.
- **Trigger:** the disks are nearly full. A client's conditional update of a 5-byte value succeeds, and the operator undoes it with `--prefix KEY --overwrite`.
- **Result:** exit 1 with `database space exceeded`, and the wrong value stays.
- **Cause:** `putIfUnchanged` now uses `CompareLastChange`. `chargeUpdate` (replica/reserve.go) recognizes an update only by `CompareModRevision`, so it takes the write for an unconditional put.
- **Script:** `nearly-full-shard-refuses-overwrite.py`, 2 of 2, and once on disks that objects had filled. The control, format version 4, passes, and so did v0.4.0 on those disks.

## N413 (outage of a migration, regression): in format version 4, elections during an import fail its cut-over

- **Promise:** IM5: the failure of a storage node needs no action. docs/migration.md says only "A correction needs format version 5", and docs/upgrades.md says nothing.
- **Trigger:** an import into a cluster in format version 4. The shard of a key with a TTL has five elections, after pauses of 2 s. Two were too few. One restart of etcd suffices too.
- **Result:** the import prints `ready for the cut-over`. After the API servers have been stopped, it exits 1 with `the TTL of key ... differs from etcd's`, and everything must be copied again.
- **Cause:** a shard's clock stands still during an election. Once a key would expire over 2 s late (`deadlineTolerance`), which is harmless, `storeDeadlines` fails.
  An election in etcd extends its leases, so that refusal protects the keys from an early expiry, which v0.4.0 ignored. The command could warn at its start, or wait for the activation.
- **Script:** `elections-fail-import-in-format-4.py`, 2 of 2, and 2 of 2 with `PAUSE_COUNT=0 RESTART_ETCD=1`. The controls pass: no fault, and each fault with the command of v0.4.0.

## N414 (wrong answer): a restore continues below one earlier restore that v0.4.0 ran, and a watch misses events

- **Promise:** BK10, P3, P6. The known issue covers only a restore by "another user or machine", and docs/backup.md asks for `--min-revision` only after more than one restore.
- **Trigger:** one user on one machine restores a backup with v0.4.0, upgrades that cluster, and restores the same file with this release. By computation, the window is about 2 minutes for each restart of a coordinator.
- **Result:** new revisions are about 508 million below acknowledged ones. A watch from such a revision neither expires nor gets the next write.
- **Cause:** each start of a coordinator before format version 5 adds 2^28, which outruns the clock. `restartMargin` covers that only for a record in `revision-floors`, and v0.4.0 writes none. It is the cause of the known issue, with another trigger.
- **Script:** `restore-after-old-restore-lowers-revisions.py`, 2 of 2. The control, the first restore with this release's command, passes.

## N415 (no repair, regression): before the activation, a spare that is low on space gets no replica, and the dead node then blocks the activation

- **Promise:** P7, OP4, docs/operations.md: repair is automatic, and only a *nearly full* node gets no new replica.
- **Trigger:** four storage nodes run this release in format version 4. One has 280 of 1,000 MiB free, which `--wait-until-safe` accepts as advisory. Another dies.
- **Result:** 60 s after `dead_node_timeout`, status says `no spare node has the disk space for 13 MiB`, and the shard keeps two replicas. `node remove` fails since the dead node has replicas, and `finish-upgrade` fails since it is registered. The operator must free space or start a node.
- **Cause:** `Report.UsableBytes` is sent only from format version 5. `listUsableBytes` (controller/repair_space.go) then uses `SpareBytes`, which is zero on a node that is low on space. By reading, drains and moves to such a node wait too.
- **Script:** `low-spare-blocks-repair-in-format-4.py`, 2 of 2. The controls repair the shards: format version 5, and v0.4.0. So does a spare without any replica.

## N416 (failed command, minor): in format version 5, `backup` of v0.4.0 fails during a range delete

- **Promise:** docs/upgrades.md: "Each release works together with the one before it". It names only the undo as needing the new program.
- **Trigger:** a backup job still runs v0.4.0, and starts during `etcdctl del --prefix`.
- **Result:** exit 1 with `it is inside a DeleteRange`, and no backup.
- **Cause:** the gateway refuses the pinned revision with `Aborted`, and only this release's command starts again. It follows from the known issue of revisions inside a range delete.
- **Script:** `range-delete-fails-old-backup.py`, 2 of 2. The control, this release's command, passes.

## Tried without a find

The machine was heavily loaded, so no latency was judged. `history-audit` compares lists and replays at random past revisions with one watch of all keys, beside compactions.

- 7 runs of `random-procedures.py`, of about 4 minutes, in five layouts, including zones, one coordinator and one replica. Five began on v0.4.0 and two on v0.3.0.
  They had returns to the earlier release, commands of both releases, moves, drains, removals, rejoining nodes, kills, pauses and erased disks, and the activation beside a procedure.
  Three further runs failed on mistakes of the script: it waited for a cluster with one coordinator to be safe, or removed all of the client's endpoints.
- 3 runs of upgrade-and-backup/`random-operations.py` from v0.4.0, one with 150,000 objects.
- 7 rounds of `check-return-beside-activation.py`, in which one to six nodes went back to v0.4.0 within 15 ms of the activation's last probe.
- 3 runs of `check-release-chain.py` under one open watch: from v0.1.0, from v0.2.0, and through every release.
- 1 run of a mixed cluster with values of 500 kB, a hot key, moves, kills and pauses.
- All four earlier programs on directories in format version 5: each exited and changed no file.
- An import by v0.4.0 across a rolling upgrade and the activation, and one by this release into v0.3.0. etcd had only two writes meanwhile.
- Undos of 20,000 objects by both releases, before and after the activation.
- A shard recovery, an interrupted `--backup` and a catalog recovery by v0.4.0, each followed by the upgrade and the return of a lost node, with open watches.
- 2 upgrades of nearly full nodes, followed by a range delete and a compaction.

## Leads

- Keys that move to a shard that v0.4.0 has recovered lose their history from before that recovery, also after the activation (2 of 2, no control). A new watch expired, and an open one continued.
- By reading: v0.4.0's `restore`, with which an operator goes back, ignores `revision-floors`. If the backup is of a cluster that was itself restored within six days, it can continue below a restore by this release.
- `status --wait-until-safe` fails throughout an import and while a shard is nearly full, so the documented upgrade cannot proceed then.
- Not run: kube-apiserver, TLS, `restore --to-etcd` (only read), the automatic activation, a power loss, and histories above 5 minutes.
