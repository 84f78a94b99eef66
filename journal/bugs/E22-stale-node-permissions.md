# E22: a node keeps permissions while the watch of pods is behind

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** at 40 ms to the gateway and 6 MB/s of pod writes, a node read a deleted pod's Secret for over 32 s.
- **Cause:** a window of 256 KiB limited the feed, and the Node authorizer took any rising bookmark as current.
- **Fix:** feeds have a window of 16 MiB. The authorizer reads the store's revision each second, and a request first drops the pods of a watch that has not reached any
  revision read in the last 9 s. It then loads them again. [The design](../api-tier-limits.md#the-node-authorizer) has the options.
- **Cost:** one read a second for each server, one bookmark in 4 s for each node, and one list for each denial.
- **Tests:** `TestFailedOrStalledWatchGrantsNothing`, `TestWatchThatKeepsUpNeedsNoRead`, `TestResponseSizesThatAReaderAccepts`.
