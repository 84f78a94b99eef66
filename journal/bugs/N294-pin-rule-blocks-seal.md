# N294: in format 3, a placement rule kept a fill from ending

**Found by** a model tester of the fixes to successors, fills and range deletes. **State:** the change that caused it is undone.

- **How it showed:** `recover shard --backup` wrote all objects and then failed, as did `--empty` (`pin-rule-blocks-seal.py`).
- **Cause:** the controller aborts a move that violates a pin or reserve rule, including that of the seal.
- **Fix:** the seal by moves is undone; see [J25](J25-limits-of-format-3.md).
- **Cost:** in format 3, `--backup` is again refused before its first write. The script now follows the documented procedure, with `kshard finish-upgrade`, and passes.
- **Test:** `TestFillAfterALostMajorityWaitsForTheUpgrade` (simulation) checks the refusal. `TestFillFinishesInFormatVersion3` ends such a fill without objects.
