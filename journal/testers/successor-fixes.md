# A model tester of the fixes to successors, fills and range deletes

Scripts are in `test/reproductions/successor-fixes`. The changes under test were 63d8a2d, abc0cdf, 4ec0816, d507dfd, ffc0305, ddd7c6b, 90408dd, dddf087,
8e9265b, 16b8386 and 9df2ce8. "The earlier build" is the parent of 8e9265b.

## N291: a catalog recovery repeats a finished range delete on the objects of a later backup

- **Severity:** lost write, with exit status 0. It needs several faults. A regression of 8e9265b.
- **Promise:** AP9 (keys created after a range delete stay), and `docs/recovery.md`: `--backup` writes the shard's objects from the backup.
- **Trigger:** a coordinator fails during a committed range delete, which finishes. Keys in that range are written again, and saved in a backup. Their shard is lost.
  `recover shard --backup` is interrupted before its first write, and the catalog is recovered from the stale coordinator. The repeated command prints
  `restored 100 objects, and verified them` and `done`, and none of the 100 exists. The plan names no loss, only that the range delete "is committed, and continues".
- **Cause:** `hasMissedDeletion` in `internal/tools/recovery/deletions.go`. A successor without a write has `CatalogVersion` 0 and `LastRevision` 0, so it seems older than every deletion.
  The controller holds the deletion back until the fill has ended, and then deletes what that wrote. A stale replica with the committed fence has the same effect as the coordinator.
  The shard's origin (`Recovery.Revision` above the deletion's, without a source) shows that it is newer.
- **Script:** `old-deletion-erases-later-fill.py`. It failed in 2 of 2 runs, and in 1 of 1 of a variant with the stale replica. The control and the earlier build pass.

## N292: a lossless catalog plan hides the lost writes of an earlier `recover shard`

- **Severity:** lost writes are not reported, and `status --wait-until-safe` exits with 0. A regression of ffc0305 (the fix of N224).
- **Promise:** DU15, and `docs/recovery.md#afterward`: a replica of a replaced shard that may have the lost writes is kept as `fork-shard-*`, with the alarm `unknown_entries`.
- **Trigger:** `recover shard` from a lagging survivor. The two absent nodes, which have an acknowledged write, return for a later catalog recovery whose plan loses no key.
  Their replicas become `removed-shard-*`, and status says `no problems`. `docs/disks.md` tells the operator to delete such directories. They are the only copies of the write.
- **Cause:** `addGroup` in `internal/tools/recovery/plan.go` appends a second recovery without a successor for the replaced shard. `followRecoveries` in `internal/raftgroup/recovery.go` sees only that one,
  and takes `isLosslessRecovery` as proof that the shard was drained. It does not check `FindReplacement`.
- **Script:** `lossless-plan-hides-lost-writes.py`. It failed in 2 of 2 runs. The control and the earlier build pass.

## N293: the catalog's plan founds a successor on the disks that it refuses

- **Severity:** outage until another `recover shard`. A regression of d507dfd where other nodes exist.
- **Promise:** `docs/recovery.md#the-catalog`: the procedure also recovers each shard that has lost its majority.
- **Trigger:** two of a shard's three disks are restored snapshots, which the third has witnessed. Two other storage nodes are intact. The plan founds the successor on the three old nodes.
  Two of them set their disks aside at their start, so it never has a leader: `nodes [5 6] have lost the disks of their replicas`.
- **Cause:** `addSuccessor` in `internal/tools/recovery/plan.go` prefers the nodes of all survivors, including those in `RefusedRollbacks`. `foundShard` binds the founders to the refused disk IDs.
- **Script:** `successor-on-refused-disks.py`. It failed in 3 of 3 runs. The control and the earlier build pass.

## N294: in format 3, a pin or reserve rule lets a fill end only by chance

- **Severity:** outage of the shard's keys for minutes or longer. Any earlier `kshard move` to the lost shard leaves such a rule.
- **Promise:** `docs/recovery.md#a-shard-without-a-survivor`: in format version 3, `--backup` needs only another shard that serves, and this release on every gateway.
- **Trigger:** `kshard move pods --to 2`, the loss of shard 2, and `recover shard 2 --backup`. The command writes all objects and then fails with `the seal of ... waits for a move`.
  Its repetition and `--empty` wait likewise. By reading, before 90408dd `--backup` was refused at once, and `--empty` served. With a reserve rule, the fill of the other shard fails too.
- **Cause:** `abortObsoleteMoves` in `internal/coordinator/controller/spans.go`, also that of v0.3.0, aborts the move of `advanceSeal` (`internal/gateway/ingest/fill_seal.go`), since it violates the rule.
  The seal repeats the move, and for each pinned span one must commit before its abort.
- **Script:** `pin-rule-blocks-seal.py`. With three pinned types it failed in 2 of 2 runs, each with three commands of 30 s. With one type the first command failed in 6 of 7 runs,
  and at least 3 of those 6 clusters still refused their keys after 90 s. With a reserve rule, 2 of 2 commands failed after their whole timeout. The control passes.

## N295: in format 3, a controller of v0.3.0 moves the keys of a fill, which then cannot end

- **Severity:** outage of the shard's keys until the upgrade is finished. **Promise:** as N294.
- **Trigger:** a move from the lost shard is pending. The controller of v0.3.0 runs it as soon as the successor has a leader. `--backup`, its repetition and `--empty` fail with `no move can seal key`.
- **Cause:** only this release's controller spares a shard with a fill, and `checkSealability` checks only gateways. After the move, `listSealPartners` omits the destination, since it has keys of the fill.
  By reading, a move that comes before the writes instead gets them refused with `an earlier command has ended the fill`. A pending `shard remove` ended a fill of a large backup midway (1 run). The balancer was not tried.
- **Script:** `pending-move-blocks-fill.py`. It failed in 2 of 2 runs, as did its first draft. The control passes.

## N296: `backup --skip-unreachable` fails beside an unfinished fill with a pending range delete

- **Severity:** outage of backups: nothing is saved, with exit status 1 after 2 minutes. A regression of 8e9265b.
- **Promise:** `docs/recovery.md#a-shard`, step 2: the command saves what is reachable.
- **Trigger:** a shard is lost during a committed range delete of its first keys, and `recover shard --backup` is interrupted.
- **Cause:** `findUnreachableSpans` in `internal/tools/transfer/partial_backup.go` probes a deleting shard with `CheckLeader`. The successor has a leader, but its keys are refused, and the deletion waits for the fill.
- **Script:** `partial-backup-beside-deleting-fill.py`. It failed in 2 of 2 runs. The control and the earlier build pass.

## Tried without a find

- `check-deletions-across-recoveries.py`, 4 seeds of 10 catalog recoveries, each with a coordinator and a storage node that had failed before or during a range delete.
  After each plan without a key loss, the deletion was atomic and later writes remained. One seed of `recovery-plans/random-catalog-recoveries.py` passed too.
- The return to the former disks (63d8a2d), with disks of v0.2.0, v0.3.0, v0.4.0 and this release, copied disks, restarted machines and a repeated plan.
  Each node recorded its replacement and refused to start, and revisions rose. A node that had started without step 5 still accepted the plan.
- Shorter replicas that yield their space (4ec0816), on real small disks, also with a log of an earlier term.
- The seal in format 3 without rules: of the shard with the first key, and of a draining one with two objects. The other shard kept its history and its watches.

## Leads

- dddf087 (import, log truncation), ddd7c6b, 16b8386 and 9df2ce8 were only read, and gave no lead. No import was run.
- A replica with an uncommitted entry of an earlier term is no known prefix, so it neither yields its space nor counts for another that would. With three small disks, the successor may then get no leader.
- `omitSmallHosts` assumes that a survivor's node reuses the space of its replica. With `--backup`, or before format 5, that replica stays.
- A catalog plan drops a committed range delete for a shard without any survivor, so `--backup` restores that part of the range. `recover shard` alone deletes it.
- Former disks that were kept stopped have no record of their replacement. For a cluster that is ahead of the clock, a plan from another machine may then reuse revisions; the paragraph on going back omits that case.
- In format 3, two lost shards that are each other's only seal partner: the first fill writes its objects, and then neither `--backup` nor `--empty` can end it.
