# N234: a catalog recovery during `shard add` reports lost writes

**Found by** a model tester of recovery plans. **State:** fixed.

- **How it showed:** the only replica of the new shard became `fork-shard-5-term-1-index-1`, with the alarm `unknown_entries`.
- **Cause:** every replica of a shard that a plan removes was kept as a fork.
- **Fix:** it is kept only if it stores a span after its last entry, or is damaged.
- **Cost:** none.
- **Test:** `TestRecoveryDuringTheCreationOfAShardLeavesNoFork` (simulation), which fails without the fix.
