# N713: a standby on a reused cluster cannot be promoted without the location

**Found by** a model tester, at 3f50fbac. **State:** fixed from format 7.

- **How it showed** (`reused-standby-cannot-revert.py`): a cluster becomes a standby after two runs of `--follow` and `--abort`, or after one and an idle time above `max_history_age`.
  The follower is lost inside a segment. Every `--promote` fails with `the owner of key ... has compacted revision`, and advises to repeat it.
  After no abort, or one that the load follows at once, the promotion succeeds.
- **Promise:** `--promote` returns to the last complete state. [E9](E9-partly-stored-segment-blocks-promotion.md) records this limit, but no user document does, and
  the follower prints `ready for the promotion`. Its own errors advise `--abort`.
- **Cause:** a load raises the cluster's revision to the clock's floor. The second abort records that as `HistoryFloor`, and an idle cluster compacts it by age.
  The shards keep that compaction revision in the next ingest, so no revision of the source is readable. By reading, each skip then fails too, and deletes the standby's data.
  The same state follows a load below an earlier `CompleteRevision`, as after a rollback of the source.
- **Fix:** the reset that begins an ingest sets the shard's compaction revision to zero. No client reads or writes until the seal, before which the shard raises it to the catalog's `HistoryFloor`.
- **Cost:** format 7 has a field in the log entry of the reset. A standby that was loaded on a reused cluster before that format was active needs `--abort` and a new load.
- **Tests:** `TestResetKeepsTheHistoryOfAnIngestBelowAnEarlierCompaction` (replica), `TestResetAtEachStepOfADiscardLeavesNoHistory` (mvcc).
