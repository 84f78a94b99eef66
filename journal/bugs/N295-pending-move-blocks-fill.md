# N295: in format 3, a controller of v0.3.0 moved the keys of a fill, which then could not end

**Found by** a model tester of the fixes to successors, fills and range deletes. **State:** fixed, within the limit of J25.

- **How it showed:** `recover shard --backup` and `--empty` failed with `no move can seal key` (`pending-move-blocks-fill.py`).
- **Cause:** that controller does not spare a shard with a fill, and the destination of its move could not take part in the seal.
- **Fix:** the seal by moves is undone; see [J25](J25-limits-of-format-3.md). In format 3, `--backup` also replaces no shard while a coordinator runs an earlier release.
- **Wrong guess:** that the undo sufficed. The moved keys then refused the backup even after `kshard finish-upgrade`.
- **Cost:** in format 3, `--backup` is again refused before its first write.
- **Limit:** a coordinator that starts an earlier release after that check can still move the keys. The command then fails; `--empty` and `kshard restore --prefix` remain.
- **Test:** `TestFillInFormatVersion3NeedsUpgradedCoordinators` (cmd/kshard) and `TestFillAfterALostMajorityWaitsForTheUpgrade` (simulation).
  The script now follows the documented procedure. It fails with the undo alone, and passes with the check.
