# N344: a catalog recovery made the repetition of a sealed fill fail

**Found by** [a model tester](../testers/replica-fixes.md) of the fixes to replicas and recoveries. **State:** the change that caused it is undone.

- **How it showed:** the repeated `recover shard --backup` failed with `an earlier command has ended the fill` (`deletion-blocks-sealed-fill.py`).
- **Cause:** since 90954d03, the plan added a range delete to the sealed fill. The command then tried to delete objects that it had written.
- **Fix and cost:** those of [N341](N341-fill-omits-restored-objects.md). The objects of a fill depend only on the file and the spans.
- **Test:** `TestPlanNamesTheCommittedDeletionThatAFillMayRevert` requires that a deletion leaves the fill unchanged. The script and its control pass.
