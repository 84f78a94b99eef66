# J26: memory that nothing counts

**Found by** the project's earlier reviews, by reading. **State:** two parts are reproduced in unit tests and fixed, and one is refuted. None was shown on real processes.

## Large objects in a list

- **How it showed:** 160 lists of 1.5 MiB objects on 40 slow shards held 36.5 MiB, with 12 MiB of list memory.
- **Cause:** a page has at least one key, whatever its reservation. The number of slots bounded that excess, but a slow scan releases its slot.
- **Fix:** a reply above its reservation is dropped while the list memory is exceeded, and read again after a new admission.
- **Cost:** the repeated reads. The test needs 2,335 scans for 480 keys.
- **Test:** `TestLargeObjectsFromManySlowShardsStayNearTheMemoryLimit` in `internal/gateway`.

## Write buffers held by a snapshot or a comparison

- **How it showed:** ten open snapshots retained four times the limit of the pool. The node's budget allows for once that limit.
- **Cause:** the pool stopped counting a buffer at its flush, and each replica can have several snapshots.
- **Fix:** the pool counts the retained buffers. Once they exceed half of its limit it shrinks, down to a sixteenth, so that later snapshots retain less.
  Each further snapshot can still add a buffer of that smallest pool.
- **Cost:** more flushes while those snapshots are open.
- **Test:** `TestBuffersThatSnapshotsRetainShrinkThePool` in `internal/storage/engine`.

## A waiter for each call without a majority of coordinators

Refuted by reading. Since f5230db, lists, health checks and lease grants add no waiter while one is overdue, and point reads have `maxSequencerReadCount`.
