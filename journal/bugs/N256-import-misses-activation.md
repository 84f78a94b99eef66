# N256: an import did not notice a later activation

**Found by** [a model tester of upgrades and backups](../testers/upgrade-and-backup.md), as a lead. **State:** fixed.

- **How it showed:** the cut-over failed with the advice to run `kshard finish-upgrade`, although that had been done.
- **Cause:** the import read the format version and the retention only at its start.
- **Fix:** it reads them again before it corrects a TTL or discards history.
- **Cost:** one call each time.
- **Test:** `TestImportCorrectsATTLAfterALaterActivation` (test/upgrade), which fails without the fix.
