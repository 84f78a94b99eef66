# F29: a missing directory blocks the rebuild

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** after the directory of a running replica was deleted, a flush used one core, and there was no rebuild in 90 s.
- **Cause:** Pebble repeats a failed flush for ever, and the rebuild waits for the old database to close.
- **Fix:** the database's file system records the damage and creates the directory again, so that the flush ends. If `store` itself is missing, the
  node halts.
- **Cost:** none.
- **Test:** `TestFlushIntoAMissingDirectoryStartsARebuild` in `raftgroup`.
