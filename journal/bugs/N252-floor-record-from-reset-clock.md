# N252: a floor record from 1970 used up most revisions

**Found by** [a model tester of recovery plans](../testers/recovery-plans.md), as a lead. **State:** fixed.

- **How it showed:** by reading, the next restore or plan of that data started near 3.6e15.
- **Cause:** `ExtrapolateRevision` counted from the time of the record.
- **Fix:** it counts from `revisionEpoch` at the earliest, as `ComputeRestoreFloor` does.
- **Cost:** none.
- **Test:** `TestExtrapolationFromAResetClockStartsAtTheEpoch` (base/cluster), which fails without the fix.
