# F4: deletes with prev_kv exceed the memory limit

**Found by** a model tester of requests. **State:** fixed.

- **How it showed:** 500 concurrent deletes of 1 MB keys with `prev_kv` took all three replicas past their limit, and again at each start.
- **Cause:** a round is sized by its requests. A write that had applied could not be refused, so its previous value bypassed the entry's limit.
  The leader's session then kept that value for up to a minute.
- **Fix:** the write applies, and beyond the limits of [F3](F3-replay-reads-reply-values.md) its reply tells the gateway to search for it in another
  attempt. That attempt finds the write by its request ID and reads the value under the same limits. Gateways of v0.4.0 already know that status. A session keeps no value.
- **Rejected:** sizing a round by the stored values. The leader would read each key before it proposes, and old logs would stay too large.
- **Cost:** one more round for each 4 MiB of previous values. If a compaction overtakes the retry, the client gets `Unavailable`.
- **Tests:** `TestDeletesWithPreviousValuesHoldABoundedSizeAndGetThemByRetries`, with small and large values, and `TestSessionRetainsNoPreviousValue` in `internal/replica`.
