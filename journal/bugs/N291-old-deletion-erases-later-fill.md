# N291: a catalog recovery repeated a finished range delete on the objects of a later backup

**Found by** a model tester of the fixes to successors, fills and range deletes. **State:** fixed.

- **How it showed:** after a recovery from a stale coordinator, `recover shard --backup` reported 100 restored objects, and none existed.
- **Cause:** the fix of N162. An empty successor has no revision until its first write, so it seemed older than every deletion.
- **Fix:** it counts with the revision of its recovery, and so does a later successor with its data.
- **Cost:** if the deletion was still pending on the lost shard and no surviving catalog names the successor, the keys of an older backup stay. The plan [names that range](N341-fill-omits-restored-objects.md).
- **Test:** `TestStaleDeletionSkipsALaterEmptySuccessor`, which fails without the fix. `old-deletion-erases-later-fill.py` passes.
