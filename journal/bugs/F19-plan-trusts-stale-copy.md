# F19: `recover catalog plan` counted a stale copy

- **Found by:** a model tester of backup and recovery.
- **How it showed:** The plan said "with all its writes", and an acknowledged write was then missing.
- **Cause:** `inspect` did not run the copy detection, and a report had neither the stored suspicion nor the witness marks.
- **Fix:** Reports have both. A suspect replica, or one on a disk that another report has seen at a later sequence number, counts toward no majority. A rolled-back disk is the source only if there is no other.
- **Cost:** A plan for data directories that were all copied says `MAY BE LOST`, even if the copies are current.
- **Test:** `TestOldDiskCountsTowardNoMajority` (tools/recovery).
