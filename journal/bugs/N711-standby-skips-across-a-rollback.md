# N711: a standby loses writes after a rollback of its source

**Found by** a model tester, at a703c062. **State:** fixed.

- **How it showed** (`standby-skips-across-rollback.py`): a backup and a standby run. Stop the source, copy its disk, and start it. Later start it on the copy.
  The backup reports the rollback and takes a base, and the standby prints `stored and verified 0 differences`. Write 100 keys, stop the backup, and promote.

  | Between the copy and the rollback | The promoted standby |
  |---|---|
  | No write, and one more restart, as in an undone upgrade with stopped API servers | It lacks all 100 later keys. |
  | One put, whose key gets another value at the same revision after the rollback | It has the value that was rolled back. |

  Both commands exit with status 0, and print `has every write`. A standby that is loaded after the rollback is exact.
- **Promise:** a standby continues from the new base after a rollback, and a clean stop loses no write.
- **Cause:** the skip of [N672](N672-gap-deletes-standby.md) assumes one history, but since [N641](N641-backup-continues-across-cluster-rollback.md) a new chain may reuse revisions.
  `skipToFile` accepts a base below `Stored` if no key differs. Each shard then silently drops all versions through its `CompleteRevision`, here a million revisions.
  `compareStates` and `VerifyVersions` compare only keys and revisions, so they miss another value at the same revision.
- **Fix:** a skip compares whole versions, and refuses a state below `Stored`. The standby then loads the whole backup.
- **Cost:** a skip reads every value of the standby instead of every key.
- **Rejected:** a mark in the segment that follows a rollback. The backup may see a rollback only as a gap.
- **Test:** `TestStandbyLoadsAllOfABaseThatFollowsARollback` (test/backup).
