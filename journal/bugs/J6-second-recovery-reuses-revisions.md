# J6: a second catalog recovery issued the same revisions again

- **Found by:** the project's earlier reviews; a model tester of limits reproduced it.
- **How it showed:** Two plans printed the same first revision. A stale update succeeded, and an old watch stayed silent.
- **Cause:** For six days after a restore, the last known revision plus 2^40 exceeds the clock's term, so the floor did not depend on the time. Two different backups of such a cluster had the same fault.
- **Fix:** The floor is the clock's term plus a whole number of jumps of 2^40, so it grows with time. `recover catalog plan` has `--min-revision`. See F17 for the watch.
- **Notes:** A disk stores no wall time. If the number of jumps falls between two recoveries that share no disk, which happens once in six days, the second starts about 2^40 lower: its revisions are distinct and old watches expire, but only `--min-revision` makes them higher.
- **Cost:** Such a recovery skips up to 2^41 revisions instead of 2^40.
- **Test:** `TestRecoveriesOfARestoredClusterStayAboveEachOther`, `TestRestoresOfDifferentBackupsStayAboveEachOther` (base/cluster).
- **Later:** [the clock rule](../revision-floors.md) replaced the jumps, and fixed the remaining cases.
