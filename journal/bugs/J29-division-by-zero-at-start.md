# J29: a division by zero at a start on a full disk

**Found by** the project's earlier reviews and runs. **State:** not reproduced; its likely cause is excluded by a test.

- **How it showed:** once, and not in 150 further restarts.
- **Cause:** by Pebble's source, an `Open` that fails after it has started a compaction closes the file cache under it.
- **Fix:** none was needed for that cause: the engine's scheduler starts no compaction before the first flush. The new test fails each listing of the
  directory and each write of the options in `Open`. Without the scheduler's guard it panics in the file cache, though with another message.
- **Cost:** none.
- **Test:** `TestFailedOpenStartsNoCompaction` in `storage/engine`.
