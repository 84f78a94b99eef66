# N672: a standby deletes its data to load the base after a gap

**Found by** a model developer, from the rule that a standby can always be promoted. **State:** fixed from format 7, except for the cases below.

- **How it showed:** the loss of the follower and the location during that load left no copy. The documents named the limit.
- **Cause:** the only way past a gap was a new ingest.
- **Fix:** the follower [stores the differences](../standby-revert.md) to the later state, as one batch that a promotion can revert.
- **Why it stays open:** a standby still loads everything if that step fails, if it has a partly stored segment, or if a recovery has returned a key to an earlier revision, which a shard cannot store above a later one. The loss then needs a second failure within that load.
- **Cost:** format 7 has a field in the catalog. During the step, the disk holds both versions of each changed object.
- **Tests:** `TestStandbyStaysPromotableWhileItLoadsALaterBase`, `TestStandbyLoadsAllOfABaseThatFollowsARollback` (test/backup), `TestSkipOfAStandbyExcludesAllOtherChanges` (catalogstate). `TestKnownIssueStandbyNeedsItsLocationDuringAWholeLoad` (test/backup) is expected to fail.
