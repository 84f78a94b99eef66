# N135: at a round trip of 1.2 s, leaders resign, and a move of one key does not finish

**Found by** a model tester of the promise record. **State:** fixed.

- **How it showed:** with one node down, 10 to 15 leaderships ended in 150 s, and a move had not finished after 120 s.
- **Cause:** the quorum check was shorter than one round trip. Separately, a fence took 7.3 s, but timed out after 3 s plus two round trips.
- **Fix:** 084bf83 and 44853a2 address the resignations. One run after them had a longest stall of 4.6 s. One leadership ended in it, for a reason that was not examined.
  The fence's timeout now grows by four times the duration of an earlier step. In one run of the reproduction, the first move then succeeded.
- **Cost:** after a slow step, a move whose source has lost its leader is aborted later. That run's move took a minute, and paused its keys for 16 s.
- **Test:** `TestFirstMoveSucceedsUnderWritesOverSlowLinksWithANodeDown` in `internal/coordinator/controller`, which fails without the fix, and `TestDistantVotersKeepTheirLeaderWhileMessagesArriveInBursts` (simulation).
