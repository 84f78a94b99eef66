# N232: a removed node that starts beside other removed nodes does not rejoin

**Found by** a model tester of upgrades and backups. **State:** fixed.

- **How it showed:** the node ran unregistered, and logged nothing.
- **Cause:** its first state was stale and still listed it, so the next one looked like a removal of the running process.
- **Fix:** a registration counts only in a state that is as new as the first reply to a heartbeat.
- **Cost:** a node that is removed before any leader has answered it registers again.
- **Test:** `TestRemovedNodeRejoinsAfterAStaleFirstState` in `internal/coordinator/catalog`, which fails without the fix.
