# D8: a continuous backup had no end marker

**Found by** a model tester. **State:** fixed.

- **How it showed:** with its last segments deleted, or its command stalled, a restore or a promotion gave an older state and said nothing.
- **Cause:** a stop left no record.
- **Fix:** a verified stop writes a segment with `is_stopped`. A restore and a promotion say whether the log ends so, and otherwise the time after which writes are missing. They still succeed then, since a disaster leaves no clean stop.
- **Cost:** one segment for each stop, and a header field that v0.6.0 ignores.
- **Tests:** `TestReplayReportsACleanStopAndPendingChanges`, and `requireCleanStop` in the tests of `continuous`.
