# J30: StorageVersionMigration hung on Kubernetes 1.37

**Found by** the project's earlier runs.

- **How it showed:** without the watch cache, a migration never ends, as with etcd.
- **Cause:** its controller waits until the garbage collector's informer has reached the revision of a list. On a quiet type that needs a bookmark, which kshard sent only for `bookmark_prefixes`.
- **Fix:** the controller stores that revision in the migration object, whose mod revision is therefore higher. Once per `bookmark_interval`, a gateway lists the keys of these objects.
  Each watch of a whole type that started at or below their highest mod revision gets one bookmark.
- **Rejected:** a rare bookmark for every watch. Bookmarks also reach clients that did not allow them, so every cluster would pay, and informers renew their watches after 5 to 10 minutes.
- **Cost:** one list of keys a minute on each gateway with such a watch. During a migration, `kubectl get -A -w` prints a blank row for each minute in which the object changed.
  Without migrations, no watch gets a bookmark.
- **Result:** with kube-controller-manager 1.37.2 and the default interval, migrations of secrets and namespaces both succeeded within 84 s. With an interval of one hour, neither had after 130 s.
- **Tests:** `TestStorageVersionMigrationGetsItsBookmark` in `test/e2e` takes the controller's steps, and fails without the fix. `TestTypeBookmarkReachesOnlyEarlierWatchesOfAWholeType` checks the recipients.
