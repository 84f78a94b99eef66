# N1011: a continuous backup misses a rollback to before its base

**Found by** a model tester of the tools. **State:** fixed in part.

- **How it showed:** a chain had saved a base and no change. The cluster restarted on copies of its disks from before that base, and passed the base's revision before the backup returned.
  The backup, a restore and a promotion all had exit status 0, with 50 rolled-back keys and without about 52 acknowledged writes. The needless chain of [N1010](N1010-compacted-delete-ends-a-chain.md) led to the same state.
- **Cause:** the check of [N641](N641-backup-continues-across-cluster-rollback.md) confirmed only the last change of the log, and such a chain has none.
- **Fix:** the segments after the base name its newest version as `LiveVersion`, and the writer confirms that until the chain has a change.
  On real processes, the restore and the promotion equal the source in both cases (one run each).
- **Cost:** one call for each segment of a chain without changes.
- **Still open:** a put is the only evidence that outlasts a compaction. While the chain has no change, or its last one is a compacted delete of a key that is still absent, these rollbacks pass the check:
  - One that keeps the named version, and so undoes only deletes, or puts whose keys were deleted since.
  - Any, if the log names no version: its base is empty, that key was deleted after the last put, the writer was killed before the first segment after its base, or v0.6.0 wrote the last segment. The next saved put ends that state.
- **Rejected:** a new chain whenever nothing can be confirmed. That loses the states of an ordinary outage (N1010), to guard against a fault outside the model.
- **Tests:** `TestRollbackBelowTheBaseStartsANewChain` (continuous). `TestKnownIssueRollbackOfADeletionBelowTheBaseIsMissed` is expected to fail.
