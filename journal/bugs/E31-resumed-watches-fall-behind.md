# E31: watches that resume from different revisions fall further behind

**Found by** a model tester of overload, on 495467d5. **State:** fixed.

- **How it showed:** 1,000 hinted watches resumed from revisions 0 to 45 s old, beside 7,500 writes/s and 12,000 reads/s. After 120 s, 202 were current and the last lagged by 128 s. From the oldest revision, all took 38 s.
- **Cause:** most start revisions got their own replay, and `readScheduler` gave the replays equal turns. Each was then slower than the writes, so none met.
- **Fix:** the watches of a span share one pass over its history, and the long replays of a busy shard run in turn. [catching-up.md](../catching-up.md) has the rules. All 1,000 watches were current after 36 and 53 s on a loaded host, and after 18 to 25 s with [cheaper events](../hinted-replay-cost.md).
- **Cost:** a resumed watch may get no event while the pass reads older ones, or while an earlier replay has its shard.
- **Tests:** `TestWatchesFromDifferentRevisionsCatchUp`, `TestWatchesOfOneSpanCatchUpWithLittleSpareCapacity` and `TestWatchesOfManySpansCatchUpInTurn` (watch) fail without the fix.
