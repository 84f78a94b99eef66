# N672: a standby deletes its data to load the base after a gap

**Found by** a model developer, from the rule that a standby can always be promoted. **State:** fixed from format 7, except for the cases below.

- **How it showed:** the loss of the follower and the location during that load left no copy. The documents named the limit.
- **Cause:** the only way past a gap was a new ingest.
- **Fix:** the follower [stores the differences](../standby-revert.md) to the later state, as one batch that a promotion can revert.
  That batch may replace a partly stored segment or a failed skip, which it fences. A key that a recovery has returned to an earlier revision gets a new one.
  If the location has lost segments, the follower waits until the log has passed their numbers.
- **Cost:** format 7 has two fields in the catalog. During the step, the disk holds both versions of each changed object. The returned keys do not keep their resourceVersions, and the follower prints their number.
  The wait for lost segments takes about a second for each.
- **Still open:** a command replaces the standby's data in these cases. It first assembles and checks the whole replacement in a temporary file, so a loss needs that of the command and of the location within the load.

  | Case | Why no skip helps |
  |---|---|
  | The source was rolled back, and has not passed the standby's revision | A shard stores no version below its complete revision. |
  | The location has lost over 600 segments, or the standby's catalog was recovered | The catalog orders skips by their segment numbers. |
  | The standby's disks cannot hold both versions | It could not revert either. |
  | A partly stored segment is lost, and the source has been idle since ([N1012](N1012-standby-of-an-idle-source-reloads.md)) | No revision is left for the differences. |
  | `LOCATION --promote` fails to skip, or follows a promotion that has fixed the limit | It cannot wait, and only a new ingest fences a paused promotion. |

- **Rejected:** a wait until the source's revisions have passed the standby's. That may take as long as the lost history, and the standby would lack every write meanwhile.
  An offset to all later revisions. Every changed object would have another resourceVersion than at the source, which a client may hold for a later, unsaved version.
- **Tests:** test/backup/later_base_test.go, `TestSkipOfAStandbyExcludesAllOtherChanges` and `TestSkipReplacesAnUnfinishedBatch` (catalogstate), `TestFollowerGivesUpItsDataOnlyIfNoSkipCanSucceed` (standby).
  `TestKnownIssueStandbyNeedsItsLocationDuringAWholeLoad` (test/backup) is expected to fail.
