# N302: long replays of a split type exceeded the memory limit

**Found by** [a model tester of the gateway fixes](../testers/gateway-fixes.md), with `long-replays-of-many-parts`. **State:** fixed.

- **How it showed:** 3,000 watches on 512 parts and 20 MB of history took a gateway of 256 MiB to 324.
- **Cause:** a watcher that fell out of a shared log got a topic without the limit of N213. A split under open replays also added sources without it.
- **Fix:** both defer the topic; see [N303](N303-replays-get-watches-refused.md). The script peaked at 128 and 134 MiB, and its control at 156.
  Within its 40 s, 377 and 1,131 watches became current on a busy machine, and 282 in the control.
- **Cost:** that of N303.
- **Tests:** `TestPausedReplaysOfManyPartsDelayNoOtherWatch` and `TestSplitKeepsOpenReplaysWithinTheLimit` fail without the fix.
