# N893: an overload through many gateways makes every write time out

**Found by** a model's review of the fix of [N892](N892-stall-keeps-the-window-narrow.md), on a scripted shard. No release has it, and real processes [ran only with one gateway](../overload-refusal.md#where-the-missing-goodput-goes). **State:** fixed.

- **How it showed:** 100 gateways overloaded one shard, and after 40 s every write timed out.
- **Cause:** each gateway took the others' queue for a slow disk, and kept its window.
- **Fix:** from a latency of 4 s, a window narrows in any case. With 50 and 100 gateways, the shard then completes its capacity without a timeout.
- **Cost:** those writes take up to 9.7 s, against about 4.5 s before the fix of [N890](N890-slow-commits-narrow-the-window.md).
- **Test:** `TestOverloadThroughManyGatewaysCausesNoTimeout`.
