# N545, N561: a gateway without a write to a stalled shard holds all its lists

**Found by** two model testers, of the fixes of [links](../testers/link-fixes.md) and of [stalled leaders](../testers/stall-fixes.md). It is a remainder of N513 and N525. **State:** open.

- **How it showed:** both followers' disks stalled, and another gateway sent the shard a put. 15 s later, a gateway that only listed that shard held 100 of 100 lists, instead of eight
  (`stalled-shard-holds-all-lists.py`, in `link-fixes` and `stall-fixes`).
- **Cause:** the leader keeps its role and answers probes. `observeResult` counts that as progress while `operations` is empty, and scans are not in that list.
- **No fix was built,** for lack of time to test one on real processes. It would also require a `failedScanCount` of zero.
  A successful scan records no progress, so overlapping retries of scans could then get the lists of an overloaded but working shard refused.
- **Test:** `TestKnownIssueGatewayWithoutAWriteHoldsAllListsOfAStalledShard` (gateway) is expected to fail. Its control, in which the same gateway sends the put, passes, and a scratch patch with that change removed the symptom.
