# T10: the test of failed syncs repeats its fault

**Found by** the project's CI. **State:** fixed in 99faaf2, and checked by a model reviewer that did not write it.

- **How it showed:** `TestWritesAfterFailedSyncsSurviveARemount` dereferenced a nil pointer. Its replacement tries up to 10 rounds.
- **Cause:** a compaction could meet the failing disk before the log did. That branch of the test signaled a process that had exited.
- **Fix:** the fault repeats until it reaches a log. No failed assertion is retried, and the test fails if no round reaches a log.
- **Test:** the same one. In one run each, it passed on the product, and failed after the power loss on a build that syncs the log at a start without rewriting it. Both runs reached all three logs in the first round.
