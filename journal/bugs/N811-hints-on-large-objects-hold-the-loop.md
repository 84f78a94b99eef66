# N811: a hint with 16 requirements holds a gateway for each large object

**Found by** a model developer, in a search for the kind of [E35](E35-deep-hint-blocks-the-gateway.md). **State:** fixed.

- **How it showed:** beside such a watch, one put of 1.5 MB held the gateway's loop for 137 to 516 ms, depending on the object's shape. It now does for at most 4 ms.
  A list of 21 such objects with that hint took 8 to 42 s, and now takes 2 to 10 (one run each).
- **Cause:** each requirement is one pass over both values of an event, at up to 11 ns a byte, and a watcher's step counted only the first. A scan checked its limit only between
  batches, which decompress to twenty times their size.
- **Fix:** from 1 MiB of such passes, an event's attributes are read off the loop, and its watchers wait in `attributeQueue`. A scan checks its limit before each value, and weights it by the requirements.
- **Rejected by reasoning:** treating the attributes of a large event as unknown, which would send it to all watchers.
- **Cost:** such an event visits all hinted watchers of its topic, and waits for earlier ones. A scan that exceeds 16 MiB ends up to one batch sooner.
- **Tests:** `TestAttributesOfLargeObjectsAreReadOffTheLoop` (watch) and `TestFilteredScanOfCompressibleValuesEndsAtItsLimit` (mvcc). `FuzzWorkIsLinear` (selector) counts the parsers' steps, and fails on E35's cause.

## Requests that held no loop

The figure is the longest answer of `/livez` on the gateway or a storage node, in ms. Four nodes and the client shared three cores.

| Request | ms |
|---|---|
| A Txn with 128 reads of 1.5 MB | 15 |
| 200,000 cancels of unknown watches; a watch with 2 million filters | 12 to 37; 16 |
| Lists of 200,000 keys: count only, keys only, whole, with a limit of 2^62 | 3, 7, 14, 11 |
| A replay of 200,000 events | 21 |
| A range delete of 44,000 keys; the expiry of one lease's 50,000 keys | 4; 12 |
