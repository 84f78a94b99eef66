# D9: a restore by v0.5.0 or earlier continues below a later cluster

**Found by** a model tester of upgrades, as [N432](N432-previous-restore-ignores-recorded-floors.md). **State:** open; no fix is possible.

- **How it showed:** without `--min-revision`, watches miss events and do not expire.
- **Why it stays open:** only released programs take part: the command, the new cluster and the API servers. This release can influence them only through the backup file, which was written before the revisions in question existed, and may itself be from v0.5.0.
- **Rejected:** a higher ceiling in new backups. v0.5.0 adds 2 revisions for each microsecond of the backup's age, and a later restore starts at 10, so any margin is used up. A margin would also put that release's cluster ahead of the clock, which this release's next restore refuses. A file that v0.5.0 cannot read would end the documented way back.
- **Tests:** `TestKnownIssueRestoreByAnEarlierReleaseLowersRevisions` (cluster), expected to fail.
