# E1: a stop inside a range delete lost the writes made during it

**Found by** a model tester. **State:** fixed.

- **How it showed:** SIGTERM and `--promote` both exited 0, and the standby lacked all 65 Secrets written during the delete.
- **Cause:** the writer stopped after one more segment, which ended inside the delete. A replay drops such segments.
- **Fix:** a stop goes on until a replay has reached a revision read after the signal ([the design](../backup-read-back.md)). A segment also ends at the last revision outside all deletes, so that consecutive deletes cannot hide every segment's end.
- **Cost:** a stop waits for the delete. A delete adds one segment.
- **Failed first:** the read-back looked only at the last segment, so it could miss the one between two deletes, and the stop went on waiting. A model reviewer saw that in 3 of 43 runs under load.
- **Tests:** `TestVerifierReachesARestorableSegmentThatIsNotTheLast`, `TestStopWaitsForARangeDeletion`, `TestStopEndsBetweenConsecutiveRangeDeletions`.
