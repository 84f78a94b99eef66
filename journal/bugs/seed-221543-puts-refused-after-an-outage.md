# Puts of one type are refused for 2 s after an outage

**Found by** seed 221543 of `kshard-sim` just before b179e19, and seed 5096 of "old disk with absent witnesses" at 7c4fee0. **State:** fixed.

- **How it showed:** all groups had leaders, and the liveness check's last two puts each ended with `Unavailable` after 1 s.
- **Cause:** in seed 5096, a gateway crashed before it had decided a range delete. Each new leader of the catalog began the 5 s until the abort again, and the leadership
  changed after 1.7 s and 4.6 s. The range stayed fenced for more than 10 s.
- **Wrong guesses:** that the small window of seed 5096 was full, and that `resumeOperations` was at fault. It refused the puts as documented.
- **Fix:** a controller aborts an undecided deletion of an earlier term after 1 s plus 16 round trips.
- **Cost:** a gateway that needs longer than that to reach a new leader answers `Unavailable`, with no key deleted.
- **Test:** `TestNewControllerDoesNotProlongAnUndecidedRangeDeletion`. Seed 5096 fails at 7c4fee0, and passes with the change applied there.
  Seed 221543 passes at the parent of b179e19, so its cause is not confirmed.
