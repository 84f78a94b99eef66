# Finds of a model tester of operations at 646295f

Paths are under `internal/` unless they start with `cmd/`. Causes come from reading the code.
Each script exits 1, and 0 with `CONTROL=1`. All import `operator_harness.py`.

## 1. After a catalog recovery, a returning majority serves the replaced cluster
- Promise: RC7 ("a disk outside the catalog's plan exits and changes no data"), P2, B1. X6 excuses only "a late write" of a majority that "still runs". J5 is a paused shard.
- Trigger: the sample layout. Nodes 2, 3, 5 and 6 (two zones) are down. The operator recovers the catalog onto new nodes, as documented. The old machines then boot with their disks and their old cluster file, and reach nodes 1 and 4.
- Expected: they exit with `this node belongs to another cluster`.
- Got: they resume the old cluster. Updates from one revision succeed through gateway 4 and through gateway 5, which then return different values. API servers list both. The recovered cluster's status has no problem.
- Cause: coordinator/catalog/cluster_check.go:47 and :80 decide by a majority of the configured nodes. Nothing there reads `State.FormerClusterIDs`, although nodes 1 and 4 have it.
- Repeated 3 of 3. Control: only nodes 2 and 5 return, and serve nothing. **They do not exit within 30 s either**, which also contradicts RC7; the script prints that and does not judge it.
- Script: `returning-majority-serves-replaced-cluster.py`, 40 s.
- Fix: tell a peer whose cluster ID is in `FormerClusterIDs` that it was replaced. It stores that and halts, also if it has a majority. Report such peers in status.

## 2. A catalog recovery makes a shard with a majority depend on one disk
- Promise: RC4 ("loses no object of a shard that has a majority, also in a move or repair"), P1, DU8, RC1.
- Trigger: node 6 missed a move, and the catalog is recovered. The plan says "with all its writes". Either (a) node 4 has had one flipped bit in a blob file since before `inspect`, or (b) the source's disk is lost between `apply` and the start. docs/recovery.md also prescribes (b) if `apply` refuses a disk.
- Expected: all keys are served, because node 5 has every write intact.
- Got: the successor has no leader, and `recover shard` says "no replica of shard 3 with data answers ... pass --backup or --empty". After `--empty` (1 run), the intact replicas became `fork-shard-*` directories: the bytes survive, but no recovery command uses them.
- Cause: tools/recovery/plan.go:287 and :328 replace each unsettled group from the single replica `g.best`. `inspect` does not verify its blob files. coordinator/controller/admin_recovery.go (`listSurvivors`) never considers the replicas of the predecessor.
- Repeated: (a) 2 of 2, (b) 2 of 2. Control (the same fault, no move): all keys are served.
- Scripts: `catalog-recovery-selects-damaged-source.py`, `catalog-recovery-depends-on-one-disk.py`, 60 s each.
- Fix: let `recover shard` of a successor without data start from the predecessor's remaining replicas, and verify all files in `inspect`. Or keep a group that has a majority.

## 3. A move to a recovered shard discards the history of healthy keys
- Promise: MV1, LI7, RC2.
- Trigger: `recover shard 2` (events and leases), then `move pods --to 3`, the successor. The shard of the pods never failed.
- Expected: history that is seconds old stays readable.
- Got: pinned lists and watches of pods from before the recovery get `compacted`. An undo would need that history too.
- Cause: coordinator/catalog/recovery_commands.go:59 sets the successor's `CompactRevision` for the whole shard, so it also applies to spans that arrive later.
- Repeated 3 of 3. Control (the same recovery, a move to a new shard): passes.
- Script: `move-to-recovered-shard-discards-history.py`, 20 s.
- Fix: raise only the compaction revision of the recovered spans (`raiseSpanCompaction` in `AdoptSeed`).

## 4. A catalog recovery opens an unfinished restore to clients
- Promise: BK8, BK9. The plan has a `MAY BE LOST` line for it (tools/recovery/plan.go:280).
- Trigger: a restore is interrupted in its copy, two coordinators lose their disks, and the catalog is recovered. Coordinator 1 survives.
- Expected: clients see no object until the restore has been repeated.
- Got: 11 or 12 of 200 objects are served, status has no problem, and the repeated restore is refused as "not empty".
- Cause: tools/recovery/plan.go:196 drops `IsIngesting`.
- Repeated 2 of 2. Control (a restart with all disks): passes.
- Script: `catalog-recovery-opens-unfinished-restore.py`, 50 s.
- Fix: keep `IsIngesting` if no shard has sealed the ingest.

## 5. The upgrade from v0.1.0 makes a lagging replica diverge
- Promise: UP1, P7; docs/storage-format.md ("All replicas of a shard hold the same bytes").
- Trigger: under v0.1.0, node 6 is stopped during a move. All nodes are stopped by SIGTERM, and started with this release.
- Expected: no problem. Got: `no_majority` on all three replicas of the destination. In one run with an immediate `finish-upgrade`, the replica was rebuilt as damaged. No wrong answer was seen.
- Cause (probable): storage/mvcc/block_directory.go:215. Commit 3637455 added `shouldDeferPages` without a flag in the entry, so the two releases store different bytes for one import entry.
- Repeated 5 of 5; not in one further run with a history of 2 s. Control (node 6 catches up under v0.1.0): passes. Not seen from v0.2.0 or v0.3.0.
- Script: `upgrade-from-v0.1.0-diverges-replica.py`, 50 s.
- Fix: omit blocks and count pages from the comparison, or document that all replicas of v0.1.0 must be caught up and stopped by SIGTERM.

## 6. In format 3, a move makes `recover shard --backup` fail also after the activation
- Promise: RC3; docs/upgrades.md ("writes the backup only when repeated after `kshard finish-upgrade`"). X19 and J25 cover only the time before the activation.
- Trigger: a lost shard has an unmet `move` rule, and is recovered with `--backup` in format 3. The empty span moves. The command is repeated after `finish-upgrade`.
- Expected: exit 0. Got: "an earlier command has ended the fill ... pass --empty". The keys stay refused.
- Cause: coordinator/catalog/move_commands.go:76 refuses such a move only in format 4, and controller/spans.go plans it. The moved span refuses `FillRoutingVersion`.
- Repeated 3 of 3. Control (no move): passes.
- Script: `move-blocks-fill-in-format-3.py`, 30 s.
- Fix: set `IsBusy` for a filling shard in `startPlannedMoves`.

## 7. After any shard recovery, no earlier state of the other shards can be saved
- Promise: BK5, RC2, step 1 of docs/undo.md. Related to F54.
- Trigger: a Secret is deleted, and the shard of events and leases is recovered. `backup --revision R --skip-unreachable`.
- Expected: a partial backup, as before the recovery. `etcdctl get --rev R` still returns the Secret.
- Got: exit 1, "was compacted ... repeat the backup, and raise min_retention".
- Cause: tools/transfer/partial_backup.go:35 skips only timeouts, and not the spans with `GetRecoveryRevision` above R.
- Repeated 3 of 3. Control (the shard stays lost): passes.
- Script: `recovery-blocks-past-backup.py`, 20 s.
- Fix: put those spans in `MissingSpans`, and name them in the error otherwise.

## 8. `certs --renew` silently creates a new CA (minor)
- Promise: SE7 ("`--renew` keeps the CA").
- Trigger: `--output-dir` has no CA, as with a relative path in another working directory.
- Expected: an error. Got: exit 0 with the output of a renewal, and a new CA. The docs then say to copy the files over the old ones.
- Cause: cmd/kshard/certs.go:57, server/pki/authority.go:61.
- Repeated 3 of 3. Control (the original directory): passes. Script: `certs-renew-creates-new-ca.py`, 1 s.
- Fix: refuse `--renew` without a CA, and print a line when one is created.

## 9. `certs` fails on the CA bundle that the docs prescribe (minor)
- Promise: SE7. Trigger: step 1 of "Replace the CA", with the old certificate first in the new directory's `ca.crt`.
- Expected: exit 0. Got: "needs both ca.crt and ca.key or neither: private key does not match public key".
- Cause: server/pki/authority.go:68 uses the first certificate.
- Repeated 3 of 3. Control (the new one first): passes. Script: `certs-refuses-ca-bundle.py`, 1 s.
- Fix: select the certificate that matches `ca.key`.

## 10. New trigger of F17: after a crash loop of coordinators, a backup's first restore reuses revisions
- Promise: BK10, P3, P6. docs/backup.md asks for `--min-revision` only after several restores since the backup; here there is none.
- Trigger: a cluster that once came from a restore is backed up. A minority of its coordinators then restarts 4,200 times (6 hours at one start in 5 s), and the catalog's leader stops. The backup is restored once.
- Expected: higher revisions, and expired watches. Got: revisions 26 billion below the old cluster's, and an old watch gets neither an event nor an error.
- Cause: each member start takes `CeilingStep` (2^28, base/cluster/sequencer.go), so 4,096 of them use up `RevisionJump` (2^40, base/cluster/revision_floor.go). A fix of F17 that only changes the second restore would miss this.
- Repeated 2 of 2. Control (no crash loop): passes.
- Script: `crash-loop-exceeds-restore-floor.py`, **8 minutes**.
- Fix: make a member start consume few revisions, or bound the ceiling's growth by elapsed time.

# Leads without time
- By reading: `takePrefetchedPage` (gateway/prefetch.go:155) ignores recoveries, so a continue token can be served for some seconds after one (RC5).
- By reading: find 2 also applies to `recover shard` with two survivors of five, and find 3 to the balancer's moves and to a destination that was low on space.
- By reading: find 10 also applies to a catalog recovery without a surviving coordinator, if the shards were idle.
- By reading: an undo from a partial backup or a fork export prints `orphan` for an object whose live owner is not in the file (`reportOrphans`).
- By reading: `kshard backup` replaces a symbolic link instead of its target.
- Not run from the earlier leads: a late `FinishFill`, TTL growth in a long undo, an undo at the size or TTL limit, a damaged replaced replica that loses its log, and an expired CA.
