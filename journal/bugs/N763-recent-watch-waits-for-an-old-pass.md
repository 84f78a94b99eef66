# N763: a watch with little history waits for an old pass

**Found by** a model tester, on real processes. No release has it. **State:** fixed.

- **How it showed:** a type had 1M events, then another type 200,000, and the first 100 more. A watch that needed those 100 got no event for 41 s, until a watch from before the 1M was current. That breaks P9.
- **Cause:** a watch joins a pass by their lags in revisions, which count the writes of all spans.
- **Fix:** once a pass has read 64 MiB, the later half of its waiting watches get a replay of their own. They return if that exceeds 2 MiB, and the next such probe follows 64 MiB later. The watch then took 0.2 s.
- **Rejected:** a probe after one second. Where the capacity is barely above the writes, its reads kept all watches from catching up.
- **The remainder:** a watch at or before a probe that had proved long was never probed again, and a postponed pass read nothing, so it started no probe.
  The search now starts again when it has ended, and each watch keeps what its probes have sent. A postponed pass counts its share of the other replays' reads.
  In the model, three watches that lacked 2 to 6 MB were current within 25 s beside a pass of 40 s; without the restart, the first had no event by then. This was not run on real processes.
- **Cost:** probes take about 3% of the reads for as long as watches wait. So a watch that lacks N bytes can still wait for over 32 N bytes of the pass, times the steps of the search.
- **Tests:** `TestWatchesWithLittleHistoryDoNotWaitForAnOldPass`, `TestWatchesWithModerateHistoryDoNotWaitForAnOldPass` and `TestWatchWithLittleHistoryDoesNotWaitForAPostponedPass` (watch).
