# N473: idle watches on 20 gateways take the storage nodes past their memory limit

**Found by** [a model tester of the data path](../testers/data-path-fixes.md). **State:** open. It is the remainder of [N404](N404-idle-watches-exceed-storage-memory.md).

- **How it showed:** each of 20 gateways had 1,800 watches of keys of 4 KB, each of a distinct type. After one of three storage nodes of 256 MiB was killed,
  another reached 309 and 333 MiB in two runs of `watches-on-many-gateways-exceed-storage-memory`.
- **Cause:** each gateway stays below `routeFeedThresholdBytes`, and a replica has no bound of its own.
- **Why it is open:** a refused feed leaves its watches silent, so a replica needs a new message that makes gateways widen their feeds. No fix was tried.
- **Test:** `TestKnownIssueFeedsOfManyGatewaysExceedTheMemoryLimit` in `internal/replica`.
