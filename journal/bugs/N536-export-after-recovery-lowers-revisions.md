# N536: a return to etcd with a backup from before a catalog recovery lowers the revisions

**Found by** a model tester of restores and imports. **State:** fixed.

- **How it showed:** etcd continued at 1.1e12 after clients had seen 6.5e13, and a resumed watch neither expired nor got the next write (`export-after-recovery-lowers-revisions.py`).
- **Cause:** `LoadFile` compared etcd's revision only with the backup's ceiling.
- **Fix:** it also reads `revision-floors`, as a restore does. That floor grows with time, so the printed `--bump-revision` is 2^40 above it, which lasts six days.
- **Wrong first:** the clock's term was left out, because it makes every printed value expire. N551 has added it.
- **Test:** `TestLoadRequiresARevisionAboveARecordedRecovery` (tools/transfer) fails without the fix.
