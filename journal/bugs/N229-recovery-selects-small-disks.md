# N229: `recover shard` selected nodes on which the shard does not fit

**Found by** a model tester of the operator's procedures. **State:** fixed in part.

- **How it showed:** the successor had no leader, although other nodes had space.
- **Cause:** the selection ignored disk space.
- **Fix:** it omits such nodes while enough others remain.
  From format 7, the survivors report the size to a controller that has started since the shard lost its leader (D63). Without a survivor, and in `recover catalog plan`, it is still unknown. Free space in a report would change the confirmation code at each inspection.
- **Cost:** one message field in format 7.
- **Test:** `TestRecoverySelectsNodesOnWhichTheShardFits` (controller), which fails without the fix. `TestNewControllerSelectsNodesOnWhichALostShardFits` covers a new controller. `TestKnownIssueNewControllerSelectsSmallNodesInFormat6` is the expected failure of format 6.
