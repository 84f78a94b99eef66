# N223: a repeated `recover shard` failed once the successor was removed

**Found by** a model tester of the operator's procedures. **State:** fixed.

- **How it showed:** it advised another repetition, forever.
- **Cause:** the goal of an absent shard counted as cancelled, but a successor inherits a removal.
- **Fix:** a removed successor satisfies the goal. For a replaced one, the error names the next command.
- **Cost:** none.
- **Test:** `TestRemovalOfARecoveredShardWaitsForItsSuccessor` (controller), which fails without the fix.
