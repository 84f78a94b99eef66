# N930: a follower stores a segment that another command has skipped

**Found by** a model tester of the operator's procedures. **State:** fixed.

- **How it showed** (`stale-follower-after-skip.py`): a follower that is cut off from the standby holds one segment, which is then pruned or damaged. `LOCATION --promote` skips to a later base, and the partition heals during its wait.
  The promotion exits with status 0, but a key that the segment creates and the gap deletes is live, in 3 of 3 runs.
- **Cause:** `storeBatch` compared the segment with `Stored` only before it raised `Limit`, and not with the reply. A skip stores no tombstone for such a key, and the shards accepted the old version until the next discard of history.
- **Fix:** a skip fences all versions through its target before it raises `Stored`, which also stops the follower of v0.6.0. `storeBatch` checks the reply too.
- **Cost:** one more call for each skip.
- **Test:** `TestSkippedSegmentIsNeverStored` (test/backup).
