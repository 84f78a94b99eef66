# A test sent requests to a node that had not paused yet

**Found by** repeated runs on a loaded machine. **State:** fixed in the tests; the product was not involved.

- **How it showed:** `TestLimitsHoldUnderTheSmallestMemoryLimit/unanswered_small_reads` failed in 4 of 96 runs, eight at a time, because a read succeeded.
- **Cause:** the test sent SIGSTOP to the storage node and went on at once. A process runs on until the thread that receives the signal is scheduled.
- **Fix:** `Process.PauseThreads` waits until all threads have stopped, as `Cluster.PauseNode` already did. Five tests in `test/migration` had the same race, and use it too.
- **Test:** the same test passed 240 of 240 runs, eight at a time.
