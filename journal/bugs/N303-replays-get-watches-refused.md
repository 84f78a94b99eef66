# N303: replays of one split type got other watches refused

**Found by** [a model tester of the gateway fixes](../testers/gateway-fixes.md), with `resumed-watches-are-refused` and `unread-replays-block-new-watches`, and by simulation seed 303328. **State:** fixed.

- **How it showed:** 277 of 1,000 resumed watches were refused. Beside 150 unread replays, a watch of another type was refused, and a live one waited 10 s for its first event.
- **Cause:** the fix of N213 had one limit for all ranges, and refused a watch that no existing log covered.
- **Fix:** without memory, a further topic of a range is deferred: it has no sources. Every 250 ms, its watchers join a replay that starts before them,
  or the oldest one gets sources once the range's running replays have reached the revision at which they began. Replays that wait for their clients lose their sources first.
  A range's first topic and a watch without history are never deferred. So a watch waits for no client, no other range and no shard outside its range, which was why N213 rejected a queue.
  Only a range without any watch is still refused, at the hard limit. That is now at least 1 MiB; the simulation's smallest watch buffer gave 4 KiB.
- **Results,** before the binary search of N301 was added: no watch was refused. All 1,000 were exact in 2 of 3 runs. In the third, beside seven other clusters, 114 were still replaying at the script's limit of 60 s.
  With 256 parts, a compaction and up to 30 moves, all were correct. Beside unread replays, both new watches had their event (2 of 2 runs), in the first after 20 ms. The controls, N213's script and seeds 303000 to 303599 pass.
  With the search, the first script passed once each with and without the compaction and moves, and so did seeds 303000 to 303499.
- **Cost:** at the limit, a resumed or lagging watch of over eight parts gets no event while its range's replays finish and its own passes older events. That can exceed 10 s.
  Since the replays of a range [share a pass](../catching-up.md), that takes other ranges at the limit (N351); see `TestWatchOfManyPartsDoesNotWaitForOtherReplays`. [D48](D48-recent-watch-waits-at-the-replay-limit.md) fixes that case.
- **Wrong first:** waiting until the running replays are current. One that is slower than the writes never is.
- **Tests:** `TestReplaysOfManyPartsWaitForMemory`, `TestPausedReplaysOfManyPartsDelayNoOtherWatch` and `TestReplaysBesideADeadShardDelayNoOtherSpan` fail without the fix.
  `TestWatchesOfManyPartsAreExactUnderRandomFaults` adds moves, compactions, outages and paused clients.
