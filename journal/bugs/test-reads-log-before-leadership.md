# A test read a leader's log before the line of its election

**Found by** repeated runs on a loaded machine. **State:** fixed in the test; the product was not involved.

- **How it showed:** `TestCandidateWithAStalledDiskRequestsNoVote` failed in 2 of 24 runs with "the log has no change of leadership". Both logs had the line afterwards, with the expected term.
- **Cause:** the test read the log as soon as the status named the leader. A node logs its leadership only once it has applied an entry of its term.
- **Fix:** the test waits for the line, and then checks its term as before.
- **Test:** the same test passed the next 28 runs under similar load.
