# N571: after a round trip through etcd, a restore of the first backup lowers the revisions

**Found by** a model tester of the fix of N551, of which it is a regression. **State:** fixed by [the clock rule](../revision-floors.md), which also replaced the tests below.

- **How it showed:** a user returned to etcd, imported that, backed up and restored the new cluster, and then restored the first backup. The revisions fell by 2^40. A resumed watch expired (`floor-fixes/restore-after-round-trip-lowers-revisions.py`).
- **Cause:** etcd now starts 2^40 above the clock's term, and an import appends no record, so nothing links the second cluster's restore to the first backup.
- **No fix was built,** for lack of time to test one. An import could link the records through etcd's cluster ID, but unrelated clusters can share that, and `IsSuperseded` would then relate their recovery plans.
- **Not undone:** N551 needs fewer steps, and its watches stayed silent.
- **Test:** `TestRestoreAfterARoundTripThroughEtcdRaisesTheRevisions` (migration) is expected to fail.
