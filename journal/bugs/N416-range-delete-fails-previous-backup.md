# N416: in format version 5, `backup` of v0.4.0 fails during a range delete

**Found by** [a model tester](../testers/upgrade-procedures.md) of upgrades. **State:** obsolete: since v0.6.0, a cluster refuses the program of v0.4.0. The test is removed.

- **How it showed:** the command exited with `it is inside a DeleteRange`, and wrote no backup (`range-delete-fails-old-backup.py`).
- **Cause:** it reads only at the revision of its first `Describe`, and a revision inside a range delete is unreadable. This release's command selects another.
- **Rejected, by reasoning:** a `Describe` that waits for deletions, or returns an earlier revision. Each data command starts with the same request, including the recovery of a shard that blocks a deletion,
  and others need the current revision. Pages of another revision would make the file inconsistent with its manifest.
- **Workaround:** this release's command, or a repetition.
- **Test:** `TestKnownIssueRangeDeletionFailsABackupOfThePreviousRelease` (simulation) is the expected failure.
