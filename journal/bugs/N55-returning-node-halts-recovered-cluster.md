# N55: a returning node halts a cluster that was recovered from older disks

**Found by** a model tester of the fixes to the operator's commands. **State:** open.

- **How it showed:** the catalog was recovered twice, all those disks were lost, and it was recovered again from disks that had missed both. When one lost node returned, the recovered nodes exited.
- **Cause:** the fix of N1 orders clusters by a generation in their ID. The lost branch has the higher one.
- **Fix:** none. An ID of 53 bits could name two ancestors instead, but a majority from three recoveries earlier would then serve again. The halt is not stored: stop the returning node, and start the others.
- **Test:** `TestRecoveryFromOlderDisksIsNotReplacedByALostBranch` in `internal/base/cluster` is an expected failure.
