# N535: a restore continues below an earlier return to etcd

**Found by** a model tester of restores and imports. **State:** fixed.

- **How it showed:** after a restore, a return to etcd and the same restore again, the revisions fell by 2^40 (`restore-after-export-lowers-revisions.py`).
- **Cause:** `LoadFile` added no record to `revision-floors`.
- **Fix:** it adds one after a complete load, so an interrupted load can be repeated at the same revision. The record omits etcd's cluster ID, which unrelated clusters can share.
- **Cost:** with the fix of [N536](N536-export-after-recovery-lowers-revisions.md), a load after a complete one, such as a rehearsal, is refused at the same revision, and prints a higher one.
- **Test:** `TestLoadRecordsItsRevisionForLaterRestores` (tools/transfer) fails without the fix.
