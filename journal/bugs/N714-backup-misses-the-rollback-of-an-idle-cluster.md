# N714: a continuous backup misses the rollback of an idle cluster

**Found by** a model tester, at a703c062. **State:** fixed.

- **How it showed** (`backup-misses-rollback-of-idle-cluster.py`):
  1. Run a backup, and write one key. Stop the cluster, copy its disk, and start it twice without a write, as in an upgrade with stopped API servers. Stop the backup.
  2. Start the cluster on the copy, and write 100 keys. Restart it, and write 10 more.
  3. Start the backup. It continues its chain, and exits with status 0 after SIGTERM.

  A restore has 11 of the 111 keys. With one write between the copy and the rollback, it has all.
- **Promise:** the command reports a gap after a rollback, and exit status 0 shows that every write is saved. The chain has a last change, which is not compacted, so the limits of [N641](N641-backup-continues-across-cluster-rollback.md) do not apply.
- **Cause:** `checkHistory` confirms only the last saved change, which both histories have. Each restart adds a million revisions, so the log's `Through` is far above it.
  Nothing checks that the cluster has no change between the two.
- **Fix:** if the log ends 1,024 revisions or more above its last change, or above the start of a chain without one, each segment checks that all shards have no change in between.
- **Cost:** an idle cluster gets one more call for each shard and second. A compacted change in that interval also ends the chain.
- **Test:** `TestRollbackOfAnIdleClusterStartsANewChain`.
