# N412: a nearly full shard refused `restore --overwrite`

**Found by** [a model tester](../testers/upgrade-procedures.md) of upgrades. **State:** fixed.

- **How it showed:** in format version 5, the undo of a 5-byte update failed with `database space exceeded` (`nearly-full-shard-refuses-overwrite.py`).
- **Cause:** the undo's condition had become `CompareLastChange`, and the leader recognized an update only by `CompareModRevision`.
- **Fix:** both count. The new condition also holds for an absent key, so the leader's read that limits growth now refuses a creation. The undo's fence stores no key and was never refused.
- **Cost:** a refused creation of an undo counts toward the rate of updates, as a refused enlargement does.
- **Test:** `TestNearFullShardAcceptsOnlyTheUpdatesOfAnUndo` (test/faults), which fails without the fix.
