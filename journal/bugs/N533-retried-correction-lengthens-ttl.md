# N533: a retried correction of an import stores late deadlines

**Found by** a model tester of restores and imports. **State:** fixed. A slow correction [needs a confirmation](../unverified-results.md).

- **How it showed:** a gateway paused as it received the correction, and a key expired 11.5 s after its lease (`retried-correction-lengthens-ttl.py`). Both now expire together.
- **Cause:** a TTL counts from its arrival at the shard, and a retry sends the same one.
- **Fix:** a correction that took over 2 s is repeated, and the keys of each call that took that long are sent again. The number of the correction orders them above a delayed call.
- **Rejected:** computing the TTLs for each retry, which misses a delay inside the gateway. Repeating without a limit would never finish over a permanently slow link.
- **Cost:** up to three more corrections during the cut-over. If the fourth is slow too, the import warns and opens the cluster, and a TTL can differ by that delay.
- **Test:** `TestCutoverSendsATTLAgainThatMayHaveArrivedLate` (tools/transfer) fails without the fix.
