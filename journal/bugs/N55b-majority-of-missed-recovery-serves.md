# N55b: a returning majority serves if the plan's disks missed one recovery

**Found by** [a model tester of the fixes to the operator's commands](../testers/operations-fixes.md), as find 3. **State:** fixed.

- **How it showed:** two updates from one revision both succeeded, although the returning nodes reached recovered ones.
- **Cause:** both clusters had the same count of recoveries in their ID.
- **Fix:** the ID holds the plan's time instead.
- **Cost:** see [N55](N55-returning-node-halts-recovered-cluster.md).
- **Test:** `TestLastRecoveryReplacesAllOthers` in `internal/base/cluster`.
