# The test harness took an exited node for a running one

**Found by** a run of CI. **State:** fixed in the harness; the product was not involved.

- **How it showed:** `TestMoveToAStoppedShardCanBeCancelledOrAwaited` failed once with "process is running", when it started a node whose exit it had awaited.
- **Cause, by reading:** `checkExited` first saw a zombie. At the next call the signal still reached it, and its parent reaped it before its status was read.
- **Fix:** the harness stores the exit once it has seen it.
- **Test:** none; the window is a few microseconds.
