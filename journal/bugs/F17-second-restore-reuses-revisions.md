# F17: a second restore started below the first one's revisions

- **Found by:** a model tester of backup and recovery.
- **How it showed:** After one rolling restart of the first restored cluster, the second started about 517 million revisions lower, and an earlier watch stayed silent.
- **Cause:** Two restores share only the file and the clock. The floor gains 2 per microsecond, but each restart of a coordinator skipped 2^28 revisions, which is 134 s of that.
- **Fix:** In format 5 the ceiling moves in steps of 2^20. A member adds headroom of a quarter of what it has issued since the last skip, so a cluster uses at most 1.25 times its writes' revisions plus one step per restart. Without any clock, a restored or recovered cluster also expires a watch from far above its ceiling.
- **Notes:** The order of two restores cannot be had without a clock or the operator, since the second has no other evidence of the first. It still needs `--min-revision` if the clock went back, if the first cluster stayed in format 4, or if the backup is several restores old.
- **Cost:** While the catalog cannot commit, writes go on for at least 65,000 writes plus a quarter of those since the last coordinator restart, where they had 16 million. The ceiling is raised about every 65,000 writes.
- **Test:** `TestRestartsDoNotOutrunTheRestoreFloor` (catalog), `TestRevisionOfAnotherRestoreCountsAsReplaced` (base/cluster).
- **Later:** [the clock rule](../revision-floors.md) replaced the jumps, and fixed the remaining cases.
