# E14: a standby misses the index changes during a restart of `--follow`

**Found by** a model tester. **State:** fixed.

- **How it showed:** a removed index stayed, and a default index that was added back stayed absent (`standby-misses-index-changes.py`).
- **Cause:** the command applied the differences between two segments, and after a restart had no previous segment.
- **Fix:** it compares the log's indexes with the standby's own, which needs no state.
- **Cost:** an index that the operator adds to the standby alone is removed.
- **Tests:** `TestFollowerAdoptsKeysAndIndexesAndChecksSizes` (test/backup).
