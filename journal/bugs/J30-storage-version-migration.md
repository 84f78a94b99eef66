# J30: StorageVersionMigration hangs on Kubernetes 1.37

**Found by** the project's earlier runs. **State:** open.

- **How it showed:** without the watch cache, a migration never ends, as with etcd.
- **Cause:** it waits for a bookmark, which kshard sends only for `bookmark_prefixes`.
- **Fix:** none tried yet. Listing the type in that setting avoids it.
- **Test:** none yet.
