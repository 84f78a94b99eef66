# N301: compacted watches of a split type exceeded the memory limit

**Found by** [a model tester of the gateway fixes](../testers/gateway-fixes.md), with `compacted-watches-of-many-parts`. **State:** fixed.

- **How it showed:** 3,000 watches on 512 parts took a gateway of 256 MiB to 421, and the last expired after over 60 s.
- **Cause:** a compacted read expired only the watchers at its start, and gave each other one a topic, without the limit of N213.
- **Fix:** the limit is now in `openTopic`; see [N303](N303-replays-get-watches-refused.md). A compacted read also expires the deferred watchers at or below its start,
  and a binary search over the others finds the first position that needs no compacted event. The script peaked at 95 MiB, and all watches had their result.
- **Wrong first:** expiring every deferred watcher below the compaction. That passed the script (103 and 125 MiB, and 109 in the control), but expired watches whose range had lost no change.
- **Cost:** each step of the search takes at least 250 ms.
- **Tests:** `TestCompactedWatchesOfManyPartsExpireWithinTheLimit` fails without the fix. `TestDeferredWatchesExpireOnlyForChangesInTheirSpan` checks that no other watch expires.
