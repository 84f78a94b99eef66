# N892: after a stall, slow commits still narrow a shard's window

**Found by** [a model tester](../testers/overload-and-connection-memory.md) of the fix of [N890](N890-slow-commits-narrow-the-window.md). No release has it. **State:** fixed.

- **How it showed:** the storage nodes paused for 5 s, and their syncs then took 700 ms. The writes of 400 callers took 9.5 s, against 1.4 s in the control.
- **Cause:** the stall left the mean latency beside 256 or more operations high, and a narrow window never measured it again.
- **Fix:** that mean is discarded while few operations are open in a whole window, and after 30 s. The case now takes 1.4 s a write. This fix caused [N893](N893-many-gateways-keep-wide-windows.md).
- **Cost:** an overload that holds a window at 64 widens it every 30 s.
- **Tests:** `TestSlowCommitsAfterAStallKeepTheInitialWindow`, and `TestOverloadAfterAStallNarrowsTheWindow` for the opposite error.
