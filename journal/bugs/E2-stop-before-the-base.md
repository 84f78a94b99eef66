# E2: a stop during the first base of a chain saved nothing

**Found by** a model tester. **State:** fixed.

- **How it showed:** SIGTERM during the first base, or that after a gap, exited 0, and no write since could be restored.
- **Cause:** the end of the publisher cancelled the base.
- **Fix:** a stop needs a base that it has read back ([the design](../backup-read-back.md)). It cancels only a periodic base, and fails after three failed attempts: a first version retried forever, as a model tester noted.
- **Cost:** a stop waits for that base.
- **Tests:** `TestStopWaitsForTheFirstBase`, `TestStopFailsIfItsBaseKeepsFailing`, `TestStopReplacesAChainThatARestoreCannotRead`.
