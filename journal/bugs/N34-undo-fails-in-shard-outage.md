# N34: an undo fails in a shard outage of more than 8 s

**Found by** a model tester of the fixes to storage and gateways. **State:** fixed.

- **How it showed:** `kshard restore --prefix` exited with status 1 in an outage of 12 s. v0.4.0 waits for 2 minutes.
- **Cause:** the command did not retry the refusal that the fix of F33 added.
- **Fix:** `isRefusedForLoad` names both refusals, for all calls of the transfer commands.
- **Cost:** none.
- **Test:** `TestCallIsRepeatedWhileItsShardIsDown` in `internal/tools/transfer`.
