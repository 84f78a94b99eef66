# N664: a distant backup could not follow a busy shard

**Found by** a model's review of the code. **State:** fixed.

- **How it showed:** by arithmetic, one page of 1 MiB for each round trip is 10 MiB/s at 100 ms. No distant link was run.
- **Cause:** the reads of a shard were sequential.
- **Fix:** a shard whose pages are full is read in up to 8 adjacent intervals of revisions at once, each 3/4 as long as the last full page. A read that does not continue the earlier ones is discarded.
- **Cost:** a third more calls for such a shard.
- **Tests:** `TestBusyShardReadsSeveralPagesInEachRoundTrip`, which needs under a fifth of the round trips, and `TestCollectorReturnsEachChangeOnceInOrderWithBoundedMemory`.
