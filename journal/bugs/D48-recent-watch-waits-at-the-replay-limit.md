# D48: at the limit for replays, a recent watch waited for an old replay

The remainder of [N303](N303-replays-get-watches-refused.md) and [N351](N351-shard-outage-delays-other-replays.md), which model testers found. **State:** fixed.

- **How it showed:** on real processes, 120 distinct ranges of 80 parts waited for a dead shard. A watch of a healthy range that lacked two events then waited for another's replay of 150,000: 1.8 s, against 0.02 s with the fix (one run each).
  In the model it waited for as long as the old replays ran.
- **Cause:** the two topics that each range keeps counted toward the limit of all others. At that limit, a watch shared any replay that started before it, however far behind.
- **Fix:** those two topics of other ranges no longer count. A watch shares no running replay with over eight times its lag, and leaves one that it had shared during an outage.
  At the limit, a range gets one additional replay for its most recent watches. That replay yields to one with an eighth of its lag, and the others are never interrupted.
- **Rejected:** taking the sources of the oldest replay. A series of recent watches would starve it.
- **Wrong first:** a topic counted as stalled while its log did not grow for 3 s, although its reads were answered. Under slow reads, watches were then released and shared again every 3 s, and none ended.
  Each reply now counts as progress, and a replay releases its watches at most every 30 s.
- **Cost:** one more topic for each range, below the hard limit for sources. At that hard limit, a range still gets one replay at a time.
- **Tests:** `TestDistinctStalledSpansDeferNoReplayOfAnother`, `TestRecentWatchOfManyPartsDoesNotWaitForOldReplaysAtTheLimit` and `TestRecentWatchLeavesTheOldReplayThatItSharedDuringAnOutage` (watch).
