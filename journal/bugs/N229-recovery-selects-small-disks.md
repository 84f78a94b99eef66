# N229: `recover shard` selected nodes on which the shard does not fit

**Found by** a model tester of the operator's procedures. **State:** fixed in part.

- **How it showed:** the successor had no leader, although other nodes had space.
- **Cause:** the selection ignored disk space.
- **Fix:** it omits such nodes while enough others remain.
  The size is unknown to a controller that has started since the shard lost its leader, and to `recover catalog plan`. Those two cases are open. Free space in a report would change the confirmation code at each inspection.
- **Cost:** none.
- **Test:** `TestRecoverySelectsNodesOnWhichTheShardFits` (controller), which fails without the fix. `TestNewControllerSelectsNodesOnWhichALostShardFits` is the expected failure.
