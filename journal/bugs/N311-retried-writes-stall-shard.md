# N311: the retried writes of a paused node stall a healthy shard

**Found by** [a model tester of the core](../testers/core-promises.md). **State:** fixed.

- **How it showed:** a node was paused with 500 open puts of a key that others updated 450 times a second. When it resumed, puts of other keys stalled for 12.8 s.
- **Cause:** a retry searches the key's versions since its first attempt for its request ID, which is stored with the value. Each retry read all those values, in the apply step of every replica.
- **Fix:** the retries of one log entry share an index of the versions that they have read. Their results are unchanged, so this needs no format version. The script's longest stall is now 0.5 s, as in its control, also with 1,000 open puts of 16 KB.
- **Not chosen:** an index that outlives the entry would also help retries that arrive one by one, but needs a memory bound, and invalidation at each import and clear.
- **Cost:** one map entry for each searched version, until the entry is applied.
- **Tests:** `TestRetriesOfOneBatchReadEachVersionOnce` fails without the fix. `TestRequestSearchIsIndependentOfEarlierSearches` checks the results.
