# N501: an import ignores an election in etcd while its last correction waits for a shard

**Found by** [a model tester of the fixes](../testers/deadline-fixes.md). **State:** fixed.

- **How it showed:** the cluster opened 0.5 s after the election, and a key expired 15 s before its extended lease (`election-during-last-correction.py`).
- **Cause:** the quiet period was checked only before the correction.
- **Fix:** it is checked again afterward. An election in between costs another quiet period, as any other does.
- **Test:** `TestImportDetectsAnOutageOfEtcdDuringItsLastCorrection` in `test/migration` fails without the fix.
