# N166: 40 range deletes with long prefixes expire reads of other keys

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** fixed.

- **How it shows:** past lists of another type failed as compacted.
- **Cause:** hidden intervals are merged above 256 KiB of bounds.
- **Fix:** above 256 KiB, the older bounds are truncated to 128 bytes. Intervals are merged only above 2,048. Reads that name a revision now ignore the intervals, so a widened one only makes a backup select an earlier revision.
- **Cost:** a shard's record of intervals can have 832 KiB instead of 256 KiB.
- **Rejected:** refusing range deletes at the limit, which would block them in a cluster that nobody compacts.
- **Test:** `TestLongBoundsHideNoOtherKeys`. The test of merging now needs 2,348 intervals instead of 300. The script passes.
