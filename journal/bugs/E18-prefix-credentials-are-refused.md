# E18: credentials for `BUCKET/PREFIX/*` could neither write nor restore that location

**Found by** a model tester. **State:** fixed.

- **How it showed:** both commands failed with AccessDenied on SeaweedFS.
- **Cause:** each first read the key `PREFIX`, to tell a single backup from a continuous one.
- **Fix:** a denied read of that key no longer excludes a continuous backup. Such a writer cannot see a single backup there, so a restore that finds both kinds refuses to choose.
- **Cost:** a restore lists `base/` once more.
- **Test:** `TestLocationMayBeUnreadableAsAnObject`.
