# The tests of `kshard backup --time` failed after a catalog election

**Found by** a model's runs of `test/migration` with random pauses of its processes. **State:** fixed. The product was not at fault.

- **How it showed:** `TestRestoreUndoesDeletionOfNamespace` saved a state from before the creation of its namespace.
- **Cause:** the tests waited until the catalog's leader had dated a revision, and expected the same answer later. By default only one sample in 10 s is replicated,
  so a new leader may select a state that is 10 s older, as `docs/backup.md` says.
- **Fix:** `waitForDatedState` sets `min_retention` to 1 s, with which every sample is replicated.
- **Tests:** with an election forced before the backup, that test and `TestBackupSavesPastState` failed 7 of 13 runs before the change, and none of 13 after it.
