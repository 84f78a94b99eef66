# N292: a lossless catalog plan hid the lost writes of an earlier `recover shard`

**Found by** a model tester of the fixes to successors, fills and range deletes. **State:** fixed.

- **How it showed:** the only replicas with an acknowledged write became `removed-shard-*`, without an alarm.
- **Cause:** the fix of N224 took every shard that a lossless plan drops for a drained one.
- **Fix:** that holds only if no earlier recovery has replaced or dropped the shard, and no earlier plan had keys of an unknown shard.
- **Cost:** after such a recovery, a replica without lost writes can raise `unknown_entries`.
- **Test:** `TestLosslessRecoveryKeepsTheForksOfAShardReplacedAfterALostMajority` (simulation), which fails without the fix. `lossless-plan-hides-lost-writes.py` passes.
