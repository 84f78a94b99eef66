# N116: an undo over a link of 1 Mbit/s times out

**Found by** a model tester of the second fixes to import, backup and undo. **State:** fixed.

- **How it showed:** an undo of 4 MB failed after 2 minutes. v0.4.0 needs 39 s.
- **Cause:** the fix of N44 added up all idle time of an attempt, and a full socket accepts data in bursts.
- **Fix:** traffic restarts the timeout.
- **Cost:** a silent call can wait for as long as others transfer data.
- **Test:** `TestAttemptTimeoutExcludesDataTransfer` in `internal/base/admin`.
