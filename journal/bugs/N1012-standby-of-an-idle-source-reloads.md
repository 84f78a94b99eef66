# N1012: the standby of an idle source loads everything after a gap

**Found by** a model tester of the tools. **State:** open. No data is wrong.

- **How it showed:** a standby went down inside a segment with a delete. The segment was pruned, and the source stayed idle. The follower deleted the standby's data and loaded the whole backup (2 of 2 runs).
  After one more write to the source, it stored only the differences.
- **Cause:** a [skip](N672-gap-deletes-standby.md) stores its differences above the revisions of the segment that it replaces. The log ends at that segment's revision, so none is left for the delete, and `standby/skip.go` returns `errRolledBack`.
- **Fix:** none was tried.
- **Test:** `TestKnownIssueStandbyOfAnIdleSourceLoadsEverything` (test/backup) is expected to fail.
