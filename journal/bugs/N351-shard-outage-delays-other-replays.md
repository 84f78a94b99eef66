# N351: an unreachable shard delayed the replays of a type without a key on it

**Found by** [a model tester of the replay fixes](../testers/replay-fixes.md), with `shard-outage-starves-other-replays`. **State:** fixed.

- **How it showed:** beside 60 stalled replays of 512 parts, six of ten watches of another type were still behind after 60 s.
- **Cause:** a regression of [N303](N303-replays-get-watches-refused.md). Stalled replays kept their sources, so every range of over eight parts got one replay at a time.
- **Fix:** at the limit, topics that have waited 3 s for a shard or a client lose their sources. Each range keeps its oldest such replay, and its oldest such topic
  that needs no history. The watchers of the others share them. Topics that have been current are exempt.
- **Results:** all ten watches were current after 25 s, as in the control (one run each, and two more before the fix covered clients).
  The four scripts of N301 to N303 and 300 seeds pass. That of N302 peaked at 189 of 256 MiB, and at 140 before the fix covered clients (one run each).
- **Cost:** after the stall, those watches wait for the oldest replay to reach them. Other ranges still wait during the first 3 s.
- **Wrong first:** covering only shards. Six unread replays held the memory in the same way in a unit test.
- **The remainder,** many distinct stalled ranges, and the wait after the stall are fixed as [D48](D48-recent-watch-waits-at-the-replay-limit.md).
- **Tests:** `TestSeparateReplaysThatAwaitADeadShardReleaseTheirSources` and `TestUnreadReplaysOfManyPartsReleaseTheirSources` fail without the fix.
