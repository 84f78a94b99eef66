# N341: a finished range delete made a fill omit the objects of a later backup

**Found by** [a model tester](../testers/replica-fixes.md) of the fixes to replicas and recoveries. **State:** the change that caused it is undone.

- **How it showed:** after a recovery from a stale coordinator, `recover shard --backup` restored 0 of 15,000 objects and exited with 0 (`old-deletion-omits-restored-objects.py`).
- **Cause:** 90954d03 omitted each object whose mod revision was not above the deletion's. Restores and imports keep mod revisions, and those of another cluster are unrelated.
- **Fix:** a fill again writes every object of its spans, and `Recovery.Deletions` is removed from format 5. The catalog's plan names the deleted range that a backup may restore.
- **Rejected, by reasoning:** a comparison of the backup's own revision. If a restore or an undo has reverted the deletion, an older backup has the only copy of live objects, and stale disks cannot show that.
- **Cost:** if a shard and the catalog are lost during a range delete, the backup restores that shard's part of the range, like any object that was deleted after the backup.
- **Test:** `TestPlanNamesTheCommittedDeletionThatAFillMayRevert`, which fails without the fix. The script and its control pass.
