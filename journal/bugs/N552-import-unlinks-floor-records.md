# N552: after an import, a second return to etcd lowered the revisions

**Found by** a model tester of the fix of N536. **State:** fixed by [the clock rule](../revision-floors.md), which also replaced the tests below.

- **How it showed:** a user loaded a backup into etcd, imported that, restored the new cluster, and loaded the first backup again. etcd continued at 2.2e12 after 6.5e13 (`export-fixes/import-unlinks-floor-records.py`).
- **Cause:** an import appends no record, so nothing links the restore to the first backup.
- **Fix, cost and test:** those of [N551](N551-export-after-old-restore-lowers-revisions.md).
