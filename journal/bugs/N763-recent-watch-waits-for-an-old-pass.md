# N763: a watch with little history waits for an old pass

**Found by** a model tester, on real processes. No release has it. **State:** fixed, for a watch that lacks less than 2 MiB.

- **How it showed:** a type had 1M events, then another type 200,000, and the first 100 more. A watch that needed those 100 got no event for 41 s, until a watch from before the 1M was current. That breaks P9.
- **Cause:** a watch joins a pass by their lags in revisions, which count the writes of all spans.
- **Fix:** once a pass has read 64 MiB, the later half of its waiting watches get a replay of their own. They return if that exceeds 2 MiB, and the next such probe follows 64 MiB later. The watch then took 0.2 s.
- **Rejected:** a probe after one second. Where the capacity is barely above the writes, its reads kept all watches from catching up.
- **What remains:** a watch that lacks more than 2 MiB, and over an eighth of the pass's revisions, waits for that pass. A postponed pass reads nothing, so it starts no probe.
- **Test:** `TestWatchesWithLittleHistoryDoNotWaitForAnOldPass` (watch).
