# N472: deletes of large, unwatched values stall all watches of a widened feed

**Found by** [a model tester of the data path](../testers/data-path-fixes.md). **State:** fixed. The fix of [N404](N404-idle-watches-exceed-storage-memory.md) made it more frequent.

- **How it showed:** a client deleted 40 values of 500 KB at once, every 10 s. The events of 80,000 watches of other keys of that type were 20 to 22 s late,
  on a gateway that is 40 ms from its shards (`unwatched-deletes-stall-widened-feed`). None was lost.
- **Cause:** a replica skips the events of an entry whose previous values are too large. `feed.addGap` then gives each source of the wide feed a gap, which costs one history read.
  Before that fix, 10cbbfa6 took 1.5 s. With a watch of the whole type it took 23 s, and its gateway then withdrew (one run, on a busy machine).
- **Tried:** only the three changes of [N471](N471-unwatched-move-stalls-widened-feed.md), which has the same cause. None was kept, and none was run with this script.
- **Fix:** that of N471. The script's longest delay fell from 22.7 to 0.7 s.
- **Test:** the skipped keys of `TestGapOfAWidenedFeedDelaysNoEvent` in `internal/gateway/watch`.
