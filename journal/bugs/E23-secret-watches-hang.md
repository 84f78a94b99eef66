# E23: watches of single Secrets hang below the watch limit

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** of 12,000 watches, the last got status 200 and no event. Selector lists and the Node authorizer got 500.
- **Cause:** each feed had a gRPC stream, on the connection of all lists. The gateway refused further calls, and the reader retried without end.
- **Fix:** up to 512 feeds of a type share a stream. Feeds, replays, first pages and lists have separate connections. Eight consecutive refusals of any kind end a watch with 429.
  A feed of one key starts at its watcher's revision, so it needs no replay. A refused read of the revision also gives 429, after which an informer does not list again.
- **Cost:** three more connections to each gateway. A feed that waits for a KMS plugin delays the others of its stream once 2 MiB are queued.
- **Tests:** `TestWatchesShareStreams`, `TestRefusedWatchEndsWithAnError`, `TestRefusedReadLetsTheClientResume`, `TestFeedOfOneKeyExpiresOnlyItsOldWatcher`.
