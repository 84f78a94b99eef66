# C15: a catalog recovery ended the way back to the previous release

**Found by** a model tester who compared the documented promises. **State:** fixed for v0.4.0.

- **How it showed:** by reading. A recovery during an upgrade activated format version 5, whatever `--max-format-version` said.
- **Cause:** the plan and the offline store used the newest version. The flag is not stored on a disk.
- **Fix:** each report has its disk's active version, and the plan keeps the highest. The usual activation follows later.
- **Notes:** version 3 still becomes 4, as v0.4.0 documents, and the plan now says so. Version 3 can neither fill a lost shard nor store the former cluster IDs.
- **Cost:** such a cluster lacks the fixes of version 5 until that is active, as it did before the recovery.
- **Test:** `TestPreviousReleaseStartsAfterACatalogRecovery` (test/upgrade), `TestPlanKeepsTheActiveFormatVersion` (tools/recovery).
