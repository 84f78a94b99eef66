# N712: a standby on a reused cluster gets deleted keys back

**Found by** a model tester, at a703c062. **State:** fixed from format 7.

- **How it showed** (`reused-standby-resurrects-keys.py`):
  1. Run `--follow` and `--abort` twice, and then `--follow` again. Write 60,000 keys.
  2. Kill the standby's storage node, create 100 keys, pause the follower, and delete those keys. Stop the backup, and restart the standby's nodes.
  3. Run `LOCATION --promote`, and resume the follower 2.5 s later.

  The promotion exits with status 0 and prints `has every write`, but the cluster has all 100 deleted keys. Without the aborts it has none.
- **Promise:** a promoted standby has exactly the saved state, whichever commands were paused or repeated.
- **Cause:** a shard's compaction revision outlasts `resetShard`, and is above the source's revisions here; see [N713](N713-reused-standby-cannot-revert.md).
  `Writer.Discard` collects garbage below that revision, not below the command's `CompleteRevision`. A running discard therefore deletes the tombstones of later segments,
  while `ingestCommand.apply` skips only versions through `CompleteRevision`. The follower repeats its puts, and then skips the deletes because another command is ahead.
- **Fix:** that of N713. A load that began before format 7 was active keeps the former compaction revision.
- **Test:** `TestResetKeepsTheHistoryOfAnIngestBelowAnEarlierCompaction` (replica).
