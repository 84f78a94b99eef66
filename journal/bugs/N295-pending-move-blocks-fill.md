# N295: in format 3, a controller of v0.3.0 moved the keys of a fill, which then could not end

**Found by** a model tester of the fixes to successors, fills and range deletes. **State:** the change that caused it is undone.

- **How it showed:** `recover shard --backup` and `--empty` failed with `no move can seal key` (`pending-move-blocks-fill.py`).
- **Cause:** that controller does not spare a shard with a fill, and the destination of its move could not take part in the seal.
- **Fix:** the seal by moves is undone; see [J25](J25-limits-of-format-3.md).
- **Cost:** in format 3, `--backup` is again refused before its first write. The script expects a finished fill, so it now shows J25.
- **Test:** `TestFillAfterALostMajorityWaitsForTheUpgrade` (simulation) checks the refusal. `TestFillFinishesInFormatVersion3` ends such a fill without objects.
