# N227: `restore --abort` did not free the disk

**Found by** a model tester of the operator's procedures. **State:** fixed.

- **How it showed:** an empty shard kept 199 MB.
- **Cause:** the reset of a shard reported no garbage, so no compaction started.
- **Fix:** it reports garbage.
- **Cost:** one compaction of an idle shard.
- **Test:** `TestResetOfAnIngestReportsGarbage` (replica), which fails without the fix.
