# N551: a return to etcd continued below a restore that v0.4.0 ran

**Found by** a model tester of the fix of N536. **State:** fixed.

- **How it showed:** etcd continued at 1.1e12 after clients had seen 6.5e13, and a resumed watch stayed silent (`export-fixes/export-after-old-restore-lowers-revisions.py`).
- **Cause:** v0.4.0 records no restore, and `LoadFile` lacked the clock's term of a restore. The fix of N536 had also dropped this case from the manual.
- **Fix:** `LoadFile` uses the floor of a restore. The manual's addition applies to anything unrecorded.
- **Cost:** every printed `--bump-revision` expires after six days, and one that a script computes from the ceiling is refused.
  etcd is now 2^40 above the clock's term, so a restore of older data within six days needs the record or `--min-revision`.
- **Test:** `TestLoadRequiresARevisionAboveAnUnrecordedRestore` (tools/transfer) fails without the fix.
