# N471: the move of an unwatched namespace stalls all watches of a widened feed

**Found by** [a model tester of the data path](../testers/data-path-fixes.md). **State:** fixed. The fix of [N404](N404-idle-watches-exceed-storage-memory.md) made it more frequent.

- **How it showed:** with 80,000 key watches on a gateway that is 40 ms from its shards, events were 18 to 22 s late (`unwatched-move-stalls-widened-feed`). None was lost.
- **Cause:** a gap in a feed costs one history read for each of its sources, and `maxRequestedBytes` allows 192 of those per round trip.
  Before that fix, 10cbbfa6 took 0.3 s, but 21 s if a watch of the whole type was opened first, because all watches then share its feed.
- **Tried**, with one run each on a busy machine, against 19 s without a change:

  | Change | Delay | Why it was not kept |
  |---|---|---|
  | A topic with a waiting event reads first | 11.3 s, and few events are late | An event inside the gap still waits for its turn. |
  | `firstReadBytes` is 16 instead of 64 KiB | 4.9 s | A reply holds at least one event of any size, so four times the reads can take four times the memory. |
  | `feed.getCost` counts only the bytes of a span above 768 | 0.5 s | It removes N404's bound for keys of up to 384 bytes, and leaves the case with a watch of the type. With 200,000 watches of 367-byte keys and one node killed, storage nodes of 256 MiB reached 175 instead of 84 MiB. A run with 400,000 failed in its setup, as gateways withdrew. |

- **Wrong measurements:** the first runs showed no effect of any change. They set `NODE_PROGRAM`, but this script reads `INITIAL_PROGRAM`.
- **Fix:** the feed reads its gap once, and distributes the events ([the design](../feed-backlog.md)). A widened feed that a move splits gets wide successors at once.
  The script's longest delay fell from 27.6 to 0.6 s.
- **Test:** the moves of `TestGapOfAWidenedFeedDelaysNoEvent` in `internal/gateway/watch`.
