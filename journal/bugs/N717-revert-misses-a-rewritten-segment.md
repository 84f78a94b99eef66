# N717: a revert keeps a part of a segment that was written again

**Found by** a model tester, at 832e59b3. **State:** fixed.

- **How it showed** (`revert-misses-rewritten-segment.py`):
  1. Kill a storage node of the standby, so that it stores a segment in part. Kill the follower and the backup, and restart the node.
  2. Delete that segment and all later ones. Write 30,000 keys, and run the backup, which saves a longer segment with the same number.
  3. Kill the follower inside that segment, and run `--promote` without the location.

  The promotion exits with status 0, but 18,802 and 22,561 keys differed from the printed revision in two runs. With no segment deleted, none did.
- **Promise:** `--promote` returns to the last complete state.
- **Cause:** `storeBatch` raises `Limit` only for a higher sequence number. It therefore stores versions above `Limit.Revision`, which the revert neither fences nor compares.
- **Fix:** a command stores a segment only if its number and its revision agree on its order with `Limit`. Otherwise it skips to a later segment, as in [N672](N672-gap-deletes-standby.md).
- **Cost:** a follower waits for a segment with a higher number. A promotion that finds none loads the whole backup.
- **Rejected:** raising `Limit` at the same number. A command that has read the former segment could lower it again.
- **Test:** `TestFollowerStoresNothingAboveTheLimitOfASegmentThatWasWrittenAgain` (test/backup).
