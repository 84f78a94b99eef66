# N203: a distant node prolongs the fence of an abandoned range delete

**Found by** a model tester of the promise record. **State:** fixed.

- **How it showed:** with one coordinator 1.2 s away, a range stayed fenced for 24 s after its gateway's crash.
- **Cause:** the timeout allowed for 16 round trips to the most distant node of the cluster.
- **Fix:** it allows for those to a majority of the catalog, and to the leaders and majorities of the range's shards. The script's stall is 5.3 s (one run).
- **Test:** `TestDistantFollowerDoesNotProlongAnUndecidedRangeDeletion` fails without the fix.
