# N296: a partial backup failed beside an unfinished fill with a pending range delete

**Found by** a model tester of the fixes to successors, fills and range deletes. **State:** fixed.

- **How it showed:** `backup --skip-unreachable` saved nothing, and failed after 2 minutes.
- **Cause:** the fix of N161 asks a deleting shard only for its leader. The successor has one, but its deletion waits for the fill.
- **Fix:** a deleting shard with a fill counts as unreachable.
- **Cost:** none.
- **Test:** `TestPartialBackupOmitsADeletingShardWithAnUnfinishedFill`, which fails without the fix. `partial-backup-beside-deleting-fill.py` passes.
