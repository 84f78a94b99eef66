# E10: a standby fills its disk while it catches up

**Found by** a model tester. **State:** fixed.

- **How it showed:** 600 MB of updates to 1 MB of objects filled a disk of 600 MB for good (`standby-fills-disk-while-catching-up.py`).
- **Cause:** the follower discarded history only after it had reached the end of the log.
- **Fix:** every command discards before its first batch, which frees a disk that v0.6.0 has filled, and then after each 32 MiB or 30 s. In the script, the disk was at most 61% full.
- **Cost:** a few more catalog commands for each 32 MiB.
- **Tests:** `TestFollowerDiscardsHistoryWhileItCatchesUp` (test/backup).
