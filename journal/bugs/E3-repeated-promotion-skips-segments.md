# E3: a repeated promotion skips the remaining segments

**Found by** a model tester. **State:** fixed.

- **How it showed:** after an interrupted `--promote`, the documented switch-over exited 0 twice, and the standby lacked the writes since the interruption (`repeated-promote-skips-remaining-segments.py`).
- **Cause:** the first command made the limit final before its wait of 5 s. The second one saw that, and read no segment.
- **Fix:** the limit becomes final only after all waits. A command with the location always reads the log to its end, and loads the backup again if changes lie above a final limit. It also completes an interrupted load, and confirms a promotion that has already opened the cluster.
- **Cost:** an interruption in the last calls of a promotion costs a whole load, if the source has changed since.
- **Rejected:** lifting the limit in place. A paused command could then finish the ingest in the middle of a segment. A condition on the finish needs format 7, and so a second path for format 6.
- **Tests:** `TestRepeatedPromotionStoresTheRemainingSegments`, `TestInterruptedCommandsLoseNoWrite` (test/backup).
