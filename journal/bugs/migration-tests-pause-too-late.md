# Migration tests could pause a command after it had finished

**Found by** a model's review of `test/migration` for races. **State:** fixed. The product was not at fault.

- **How it showed:** only with random pauses of up to 0.8 s of the test process. `TestBackupSurvivesWritesMovesAndFailures` then failed 2 of 8 runs,
  and `TestBackupReplacesOnlyAnOlderBackupOfItsCluster` and `TestLoadIntoEtcdFailsIfAnotherClientWrites` 1 of 7 each.
- **Cause:** the tests observed a command's progress and then sent SIGSTOP, while the command continued. The last test also took `compact_rev_key` for the file's first key, but it is the last but one.
- **Fix:** `startPausedSubcommand` passes the command's traffic through a proxy, which forwards at most 32 KiB between two checks of the condition.
  The last test writes its conflicting value from a proxy, before that forwards the reply for the key.
- **Tests:** the three above, `TestCompactedBackupFailsAndKeepsPreviousFile` and `TestRefusedRestoreChangesNothingAndInterruptedOneIsRepeatable`, with the same workloads and expected results.
