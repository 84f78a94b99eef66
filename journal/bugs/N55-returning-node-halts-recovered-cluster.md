# N55: a recovery from older disks counts as the earlier one

**Found by** a model tester of the fixes to the operator's commands. **State:** fixed.

- **How it showed:** the catalog was recovered from disks that had missed other recoveries. With two missed, one returning node halted all current ones. With one, a returning majority served beside them.
- **Cause:** the fix of N1 ordered clusters by a count of recoveries in their ID.
- **Fix:** the ID holds the plan's time instead, and always exceeds those on its disks.
- **Cost:** the order of two recoveries without a common disk depends on the clock. The lineage has 16 bits, so one in 65,536 unrelated recovered clusters would halt a node that it reaches.
- **Test:** `TestLastRecoveryReplacesAllOthers` in `internal/base/cluster`.
