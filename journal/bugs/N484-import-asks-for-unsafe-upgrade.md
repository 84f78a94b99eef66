# N484: a delayed import asked for an upgrade whose safety check waits for that import

**Found by** [a model tester](../testers/import-fixes.md) of imports. **State:** fixed in the message and the procedure.

- **How it showed:** the import said `upgrade all nodes`, but `status --wait-until-safe` failed because of the import (`import-blocks-safe-upgrade.py`).
- **Cause:** the message ignored that no node is safe to stop during an import.
- **Fix:** the message and `docs/upgrades.md` name `finish-upgrade` only for a cluster whose nodes all run this release. Otherwise the API servers return to etcd, and the import is aborted before the upgrade.
  The script now follows that message.
- **Rejected:** exempting imports from the check. The API servers would stay stopped for a whole rolling upgrade.
- **Cost:** the copy is repeated.
- **Test:** `TestImportIntoPreviousReleaseAcceptsNoEarlyDeadline` (test/upgrade) checks the message.
