# Import fixes

A model tester ran six fixes on real processes at c888db47: that commit, a996b942, 4cdc0144, c12596c8, 1a73edba and 84212897.
The build before them was not run.

The scripts are in `test/reproductions/import-fixes`. Those with an import need `go -C test build -o ../bin/etcdutl go.etcd.io/etcd/etcdutl/v3`.

## N485 (medium): an import into nodes of v0.4.0 lets keys expire before their leases

- **Promise:** IM1. `docs/upgrades.md` says that in format version 4 the cut-over waits after an election in etcd, since keys would expire early.
- **Trigger:** the new program imports into nodes of v0.4.0. etcd restarts, and the key's shard gets no later change.
- **Result:** `imported and verified`, and the key expires 17 s before its lease. That is the lease's age at the restart.
- **Cause, by reading:** a leader of v0.4.0 proposes no clock entry during an ingest (`cleanup_expiry.go`). `ReadStored` then reports the TTL as of the shard's
  last entry, so `storeDeadlines` sees no early deadline. The next entry advances the clock. Until 4cdc0144, a deadline that looked late failed the import, so that fix can widen this case.
- **Script:** `old-leader-hides-early-deadline.py`, 2 of 2 runs. Without the restart, the difference is 0.1 s. Upgraded nodes delay the cut-over.

## N481 (low): the import's own moves remove the restart gaps, so all history expires

- **Promise:** IM3, and `docs/migration.md`: each restart of a coordinator adds at most 256 revisions.
- **Trigger:** an empty cluster of 8 shards has had a rolling restart of its coordinators. etcd is at 1.5 × 2^20, with four types of 17,000 keys.
- **Result:** the import keeps no history, and says so. A watch from after the copied revision expires.
- **Cause:** the import assigns seven spans to shards before its `Describe`, which takes about 40 revisions each. A member removes all `RestartGaps`
  128 revisions after a restart. So c888db47 has no effect on an import that moves about four spans or more.
- **Script:** `import-moves-remove-restart-gaps.py`, 3 of 3 runs, one of them with 12 types. The watch resumes without those types, and with `SHARD_COUNT=1`.

## N482 (low): an import expires history without its message

- **Promise:** IM3, and "The import says so" in `docs/migration.md`.
- **Trigger:** the same restart. etcd passes 2 × 2^20 after `ready for the cut-over`.
- **Result:** a watch from after the copied revision expires, although the cluster had only skipped its revision. No message announces that.
- **Cause:** `importer.run` calls `findIssuedRevision` once for the message, and again at the cut-over with a later revision.
- **Script:** `import-expires-history-without-message.py`, 2 of 2 runs. The watch resumes if etcd stays below that revision.

## N483 (low): a shard's outage after the cut-over's comparison leaves late deadlines

- **Promise:** `docs/migration.md`: each key gets its lease's remaining time at the cut-over, to within 3 s.
- **Trigger:** the storage nodes are down for 20 s while the cut-over waits for the quiet period (`FORMAT=5`) or for `finish-upgrade`.
- **Result:** the import ends in format version 5, and the key expires 20 s after its lease.
- **Cause:** `waitForCutover` discards `leasedKeys` only while no cut-over is requested. The last `correctDeadlines` uses the expiries from before the outage.
- **Script:** `delayed-cutover-keeps-late-deadlines.py`, 2 of 2 runs of each variant. With the outage before the request, the difference is at most 0.2 s.

## N484 (low): a delayed import asks for an upgrade whose safety check waits for that import

- **Promise:** UP1 and step 2 of `docs/upgrades.md`. `docs/operations.md` allows a stop only after `status --wait-until-safe`.
- **Trigger:** in format version 4, etcd restarts during an import while a node still runs v0.4.0. The import says `upgrade all nodes`.
- **Result:** `status --wait-until-safe` fails with `a restore or an import has not finished`. The API servers are stopped by then.
  The operator must omit the check or abort the import. `finish-upgrade` itself works.
- **Cause:** `checkSafeToStop` counts the unfinished import as a reason to stop no node.
- **Script:** `import-blocks-safe-upgrade.py`, 2 of 2 runs. The check succeeds without the import.

## Tried without a find

| Fix | Script | Result |
|---|---|---|
| c888db47 | `check-revisions-across-gaps.py` | 12 new clusters with 72 crashes or pauses of coordinators: unique, ordered revisions, and no write above 0.2 s |
| a996b942 | `check-leases-after-import.py` | After an import without history and a restart, each gateway accepts the cluster's IDs, and refuses one of etcd and one of another cluster |
| 4cdc0144 | `elections-fail-import-in-format-4.py` (upgrade-procedures) | Passes |
| c12596c8 | `check-low-node-beside-old-coordinators.py`, `low-spare-blocks-repair-in-format-4.py` (upgrade-procedures) | A move, a split and repairs finish |
| 1a73edba | `check-undo-on-nearly-full-shard.py` | Updates apply, also with a lease. A creation and growth are refused. 9,000 compressible bytes were accepted. |
| 84212897 | `check-large-split.py`, `many-parts-cause-elections.py` (late-fixes) | A split into 300 parts ends and keeps its keys, with a crash of each coordinator in its first 12 s. 8,192 parts cause no election. |

## Leads

- A little-used cluster that has restarted needs the catalog's leader after about 32 writes. That was not tried with cut links.
- The repair by a controller of v0.4.0 was not tried with a replica that is too large for the low spare.
- An undo of many objects on a nearly full shard can exceed the rate of updates, and a refusal ends the command.
