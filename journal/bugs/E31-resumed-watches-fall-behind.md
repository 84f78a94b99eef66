# E31: watches that resume from different revisions fall further behind

**Found by** a model tester of overload, on 495467d5. **State:** open.

- **How it showed:** 1,000 hinted watches resumed from revisions 0 to 45 s old, beside 7,500 writes/s and 12,000 reads/s. After 120 s, 202 were current and the last lagged by 128 s. From the oldest revision, all took 38 s.
- **Cause:** each start revision gets its own replay (`openSharedReplay`), and `readScheduler` gives the replays equal turns. Each is then slower than the writes, so none meet.
- **Tried:** nothing yet. The watches of a span should share one pass over its history.
- **Test:** `TestKnownIssueWatchesFromDifferentRevisionsDoNotCatchUp` (watch) is expected to fail.
