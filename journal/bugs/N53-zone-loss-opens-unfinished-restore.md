# N53: a catalog recovery without any majority opens an unfinished restore

**Found by** a model tester of the fixes to the operator's commands. **State:** fixed.

- **How it showed:** after the loss of two zones, a part of the restored objects was served, and the repeated restore was refused.
- **Cause:** the fix of N4 believed only shards with a majority.
- **Fix:** a minority counts too, unless another shard has received keys by a move and knows nothing of the restore.
- **Cost:** survivors that all missed the end of a restore need it repeated.
- **Test:** `TestUnfinishedIngestWithoutAMajorityStaysClosedToClients` in `internal/tools/recovery`.
