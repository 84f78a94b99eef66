# N545, N561: a gateway without a write to a stalled shard holds all its lists

**Found by** two model testers, of the fixes of [links](../testers/link-fixes.md) and of [stalled leaders](../testers/stall-fixes.md). It is a remainder of N513 and N525. **State:** fixed from format version 7.

- **How it showed:** both followers' disks stalled, and another gateway sent the shard a put. 15 s later, a gateway that only listed that shard held 100 of 100 lists, instead of eight
  (`stalled-shard-holds-all-lists.py`, in `link-fixes` and `stall-fixes`).
- **Cause:** the leader keeps its role and answers probes. `observeResult` counts that as progress while `operations` is empty, and scans are not in that list.
- **Fix:** the leader reports its commit delay in each reply, so the probes that follow a failed scan show the stall. See [reported-stalls.md](../reported-stalls.md) for measurements and costs.
- **Test:** `TestGatewayWithoutAWriteHoldsFewListsOfAStalledShard` (gateway).
