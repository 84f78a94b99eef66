# N432: `restore` of v0.4.0 continues below a restore by this release

**Found by** [a model tester of upgrades](../testers/upgrade-procedures.md), as a lead. **State:** closed. A released program cannot change, so a return to one needs `--min-revision`. The test is deleted.

- **How it showed:** this release restored the backup of a cluster that had itself just been restored. Then v0.4.0 restored the same file, as docs/upgrades.md prescribed for going back.
  Its revisions were 2^40 lower, and a watch from an acknowledged revision neither expired nor got the next write.
- **Cause:** v0.4.0 does not read `revision-floors`, and does not round its floor up to the clock's term plus a multiple of 2^40.
- **Fix:** the procedure now requires `--min-revision`. The released program cannot change, and this release needs the rounding to order its own restores.
- **Cost:** the operator must know the last revision.
- **Tests:** `TestKnownIssueReturnToThePreviousReleaseLowersTheRevisionsOfARestoredCluster` (cluster), with the formula of v0.4.0.
  `old-restore-ignores-recorded-floors.py` failed once with each of its two backups, and passed once with each and `--min-revision`.
