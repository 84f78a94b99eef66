# N1010: a compaction up to the backup's own hold ends its chain

**Found by** a model tester of the tools. **State:** fixed. It was a regression of eaec66f5, the second fix of [N641](N641-backup-continues-across-cluster-rollback.md).

- **How it showed:** the last saved change was a delete, and a refused write took a later revision. The backup was then stopped, or a shard was down, for longer than `min_retention`.
  It took a new base although every later change was readable, and no state of the outage could be restored (2 of 2 runs). A load with 20% deletes had no such gap in 27 outages.
- **Cause:** the backup holds the history from its last revision on, so the compaction removed the delete. The writer took the absent key for a possible rollback.
- **Fix:** each segment names a recent put that is still live, as `LiveVersion`. If the last change is compacted and its key is absent, the writer confirms that version instead.
  On real processes, the chain continues after both kinds of outage, and a revision of the outage is restored (one run each).
- **Rejected:** holding the history from the delete on. An erasure on an idle cluster would wait for that hold, and the catalog does not tell an erasure from a compaction.
- **Cost:** one field in a segment's header, which v0.6.0 ignores. Three calls for each segment instead of one while the last change is a compacted delete.
  Such a chain can miss [a rollback](N1011-rollback-below-a-base.md) that keeps the live version.
- **Tests:** `TestCompactedDeletionEndsAChainOnlyAfterARollback` (continuous), `TestCompactionOfAnIdleClusterEndsNoChain` (test/backup).
