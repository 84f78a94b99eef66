# N482: an import expired history without its message

**Found by** [a model tester](../testers/import-fixes.md) of imports. **State:** fixed.

- **How it showed:** etcd passed a multiple of 2^20 after `ready for the cut-over`, and a watch expired unannounced (`import-expires-history-without-message.py`).
- **Cause:** the message used etcd's revision after the copy, and the history floor that of the cut-over.
- **Fix:** the cut-over prints the message if the bound has risen since.
- **Cost:** none. The history still expires.
- **Test:** `TestImportReportsExpiryOfHistoryIfEtcdLeavesTheSkippedRevisions` (test/migration).
