# N644: on etcd 3.4, a quota alarm lifts the import's fence for deletes

**Found by** a model tester, from an unreproduced lead, at 9a66f75a. **State:** fixed.

- **How it showed** (`quota-alarm-replaces-import-fence.py`, Debian 12's etcd 3.4): etcd is above its quota. The cut-over waits for the alarm `NOSPACE`, so the operator
  disarms it, and the import exits 0. A forgotten client's put is refused, and raises `NOSPACE` again. Its next delete is acknowledged with a new revision,
  while `CORRUPT` is still listed, and kshard keeps the key. Below the quota, or on the etcd of `make tools`, the delete is refused. etcd 3.5 was not run.
- **Promise:** the import leaves etcd read-only, so a forgotten API server gets errors instead of losing writes.
- **Cause, inferred:** that etcd keeps only the applier of the last activated alarm, and the one for `NOSPACE` allows deletes.
  The import does not compare etcd's size with its quota before it relies on the fence.
- **Related:** the message during the wait does not say that disarming `NOSPACE` ends it.
- **Fix:** before the fence, the import sends a transaction whose 1.5 MiB branch does not run. An etcd near its quota then raises `NOSPACE` first, and a later one changes nothing. See also [N704](N704-import-and-the-nospace-alarm.md).
- **Cost:** one large entry in etcd's log. A failed import can leave `NOSPACE` on an etcd within 1.5 MiB of its quota.
- **Test:** `TestImportRaisesTheQuotaAlarmOfANearlyFullEtcdBeforeTheFence` (test/migration). The script passes on etcd 3.4.
