# N151: `shard add` made a running import fail

**Found by** a model tester of upgrades and backups.

- **How it showed:** the import stopped following etcd at its first compaction, and failed 2 minutes later with `not owner`.
- **Cause:** the fix of F56 sent each compaction to all shards. One that is added later does not know the import, and refuses it for good.
- **Fix:** only the owners of spans get it. No span moves during an import, and its other calls already went only to owners.
- **Cost:** none.
- **Test:** `TestImportDiscardsHistoryWhileItFollows` now adds a shard.
