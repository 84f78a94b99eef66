# J29: clientv3 panics in `broadcastResponse`

**Found by** the project's earlier promise checks. **State:** not reproduced.

- **How it showed:** twice, under slow links and overload.
- **Cause:** by clientv3's source, progress for a whole stream after a confirmed cancel; see [the check](../promise-check.md).
- **Fix:** v0.4.0 sends progress for each watch after a cancel. The panic has not been reproduced, so that fix is unconfirmed.
- **Test:** `TestProgressAfterACancelNamesEachWatch` in `internal/gateway/watch`.
