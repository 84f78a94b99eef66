# N473: idle watches on 20 gateways take the storage nodes past their memory limit

**Found by** [a model tester of the data path](../testers/data-path-fixes.md). **State:** fixed in format 7. It is the remainder of [N404](N404-idle-watches-exceed-storage-memory.md).

- **How it showed:** each of 20 gateways had 1,800 watches of keys of 4 KB, each of a distinct type. After one of three storage nodes of 256 MiB was killed,
  another reached 309 and 333 MiB in two runs of `watches-on-many-gateways-exceed-storage-memory`.
- **Cause:** each gateway stays below `routeFeedThresholdBytes`, and a replica has no bound of its own.
- **Fix:** a feed reserves its cost in the node's `feedMemory`: an eighth of the storage role's memory, and at most 64 MiB. A gateway may hold half of what the others leave.
  A refused feed gets `StatusFeedLimit`, and its gateway replaces it with one of the type, and then of the route. The peaks fell from 294 and 351 MiB to 110 (one run each).
- **Protocol:** `Subscribe.WiderSpanCount` (format 7) says how often the gateway can widen the feed. A replica never refuses a feed with zero, which is all that format 6 can send.
- **Kept:** the gateway's two thresholds. They are the only bound in format 6. They also bound the gateway's own renewals and heartbeats, which the budgets of many nodes would not.
- **Cost:** a widened feed carries events that no watch needs, and stays wide while it has over four sources. Feeds of whole routes are charged but never refused, so they take 1 KiB for each gateway and route.
- **Tests:** `TestFeedsOfManyGatewaysStayWithinTheMemoryLimit` in `internal/replica`, and `TestWatchesOfRefusedFeedsMissNoEvent` in `internal/gateway/watch`. Half of the simulation's seeds have a limit of 8 KiB.
  `TestKnownIssueFeedsInFormat6ExceedTheMemoryLimit` shows that the bug (D28) remains until format 7 is active.
