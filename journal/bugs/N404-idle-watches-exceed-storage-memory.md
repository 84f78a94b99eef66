# N404: idle watches of long keys take the storage nodes past their memory limit

**Found by** [a model tester of the clients](../testers/client-sequences.md). **State:** fixed. v0.4.0 has it too.

- **How it showed:** with 70,000 watches of distinct keys of 4 KB, storage nodes of 256 MiB reached 576 MiB. In `idle-watches-exceed-storage-memory` they now reach 80 MiB (one run).
- **Cause:** each distinct span had a feed, and only the limit of a gateway's watches bounded those.
- **Fix:** a gateway counts each feed as 1 KiB plus its span. From 8 MiB, a new feed covers its type, and from 16 MiB its route. The narrow feeds inside it are then replaced.
- **Rejected:** a budget at the replica, because a refused feed leaves its watches silent. A first attempt widened only types with 64 feeds, but `CountOverlaps` omits single keys.
- **Cost:** from about 7,500 feeds, a gateway receives all events of the widened part, and a move of any of its keys interrupts that feed. The feed stays wide while it has over four sources.
  The bound is per gateway, so a node's feeds still grow with the number of gateways ([N473](N473-watches-on-many-gateways-exceed-storage-memory.md)).
  A gap in a wide feed delayed all its watches ([N471](N471-unwatched-move-stalls-widened-feed.md), [N472](N472-unwatched-deletes-stall-widened-feed.md)).
- **Test:** `TestDisjointWatchesShareFeedsAboveTheMemoryLimit` in `internal/gateway/watch`.
