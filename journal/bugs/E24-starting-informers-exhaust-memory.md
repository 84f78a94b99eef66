# E24: starting informers exhaust the memory of kshard-apiserver

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** 150 informers of 1,000 objects of 3 KB took the server to 5,940 MiB, and 12 of 100 MB of Secrets added 5,385 MiB.
- **Cause:** each held a decoded page of 500 objects, without a seat. Stalled watchers and histories had no common limit either (lead 7 of a design review).
- **Fix:** one budget for the process, pages in bytes, and the abort of clients that do not read. [The design](../api-tier-limits.md#memory) has the options and figures.
  The two cases then peaked at 699 MiB and added 77 MiB.
- **Cost:** a snapshot above 4 objects or 64 KiB takes two more requests, and may wait. Large objects can cost an informer one reconnection.
- **Tests:** `TestPrivateReadsStayWithinTheBudget`, `TestStalledFollowersAreEndedOnlyBeyondTheBudget`, `TestSnapshotOfAnUnreachableShardHoldsNoSeatOrMemory`, `TestAbortEndsABlockedWrite`.
