# Export fixes

A model tester ran the fixes 2afb41ff, 8b405e85, df5f1433 and bba7c792, at a4e9a2e6.
The scripts are in `test/reproductions/export-fixes`. The causes come from reading.

## N551 (wrong answer): a return to etcd continues below a restore that v0.4.0 ran

- **Promise:** IM6: a revision that is too low is refused, and old watches expire.
- **Trigger:** one user on one machine restores a backup with v0.4.0, and later loads that backup into etcd with the current program.
- **Result:** the load succeeds. etcd continues at 1.1 × 10^12, after clients saw 6.5 × 10^13. A resumed watch neither expires nor gets the next write.
- **Cause:** v0.4.0 records nothing, and unlike a restore, `LoadFile` has no clock term. So the README's limit of about two minutes for each start of a coordinator does not apply.
- **Parent:** that of 2afb41ff behaves the same, but its `docs/migration.md` said to raise `N` after any restore. 2afb41ff limits that advice to another user or machine, so the procedure has regressed.
- **Script:** `export-after-old-restore-lowers-revisions.py`, 2 of 2 runs. It passes if the current program runs the restore.

## N552 (low): an import breaks the chain of records, so a later return to etcd lowers the revisions

- **Promise:** IM6, and `docs/migration.md`: `N` exceeds each recorded restore of that data.
- **Trigger:** one user on one machine loads a backup into etcd, imports that etcd, backs up and restores the new cluster, and loads the first backup into etcd again.
- **Result:** etcd continues at 2.2 × 10^12, after clients saw 6.5 × 10^13. A resumed watch neither expires nor gets the next write.
- **Cause:** an import appends no record, so no ID links the recorded restore to the first backup. A clock term in `LoadFile` would cover this case too.
- **Parent:** that of 2afb41ff fails too, with the same difference in its documentation.
- **Script:** `import-unlinks-floor-records.py`, 2 of 2 runs. It passes if a restore replaces the import.

## Tried without a find

| Commit | Script | Result |
|---|---|---|
| 2afb41ff | The two controls | Revisions rise and watches expire after a restore and a load, and after a load, two restores and a load. |
| 8b405e85 | `check-cutover-under-pauses.py 2.3 0.03 4 5 6` | The import repeats the correction, warns and finishes. The key expires 0.9 s after its lease. |
| 8b405e85 | `check-cutover-under-pauses.py 6 0.3 4 5 6` | The key expires 0.4 s after its lease. |
| 8b405e85 | `long-correction-hides-election.py` (restore-and-import) | The key expires 0.5 s after its lease. |
| df5f1433 | `short-move-fails-restore.py` (restore-and-import) | None of 60 restores failed. |
| bba7c792 | `check-import-after-restarts.py` | 2 runs keep etcd's history, with ordered revisions. That is too few to show that the race is gone. |

## Leads

All come from reading.

- A file of `kshard fork export` has cluster ID 0, so its restores and loads into etcd are not linked.
- A load that fails its verification because of another client records nothing, so its repetition reuses revisions that this client saw.
- A load into an etcd above a quarter of the revision range records nothing, and prints no warning.
- `checkLastCorrection` measures from the end of the TTL reads, so it misses a renewal during a slow read of many leases.
- Not run: kube-apiserver, TLS, and mixed releases among the coordinators.
