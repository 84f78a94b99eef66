# N103: stopped gateways hide the failures of a storage node

**Found by** a model tester of the second fixes to recovery and disks. **State:** fixed.

- **How it showed:** with two of three gateways stopped, three pauses of a storage node were not counted.
- **Cause:** the fix of N36 counted them toward the silence of most nodes.
- **Fix:** nodes that have stopped or already count as failed are left out.
- **Cost:** none.
- **Test:** `TestEarlierFailuresHideNoLaterOne` in `internal/coordinator/controller`.
