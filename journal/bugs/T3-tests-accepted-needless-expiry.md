# T3: three tests were changed to accept J13

**Found by** a review of the project's history.

| Test | What it had been changed to accept | Fix |
|---|---|---|
| `checkWatchExpiry` (2cbfd09) and `TestNearFullShardRefusesOnlyGrowth` (c34c167) | A watch that expires because of other keys, and compacted history from another gateway | [Marks for wide spans, and a Compact call that waits](J13-needless-expiry-and-late-compaction.md) |
| `TestImportKeepsRevisionsHistoryAndTTLs` (23ff4f3) | Expired history after a restart of the coordinators, which it omitted | [A gap in the revisions](J13-import-after-restart-expires-history.md) |

All three have their former checks again.
