# leads: evidence that a catalog's plan ignored

- **Found by:** model testers of the fixes to recovery. (1) showed once on real processes; the others were found by reading.
- **How it showed:** (1) With snapshots of most disks, the plan said "with all its writes", and 24 of 79 were lost. (2) A repeated plan replaced shards that had an intact majority.
  (3) A part of an interrupted restore was served if only the catalog had seen its repetition. (4) `recover shard` did not prefer the node of a second survivor with the same log.
- **Cause:** (1) `inspect` did not read the boot record. (2) The plan accepted every rolled-back disk. (3) It compared only with the last ingest's ID. (4) Only the catalog's plan had that rule.
- **Fix:** (1) A disk behind its boot record counts toward no majority. The plan names the disks without a record on which a majority depends. (2) Reports name the disks that the earlier plan accepted.
  (3) An earlier ingest counts while the catalog is in a later one. (4) Both use `SelectSuccessorNodes` for it.
- **Notes:** After a restart of all machines and without a witness, nothing tells snapshots of all holders of a write from current disks.
  A returning replica is still deleted if the source's log has released its keys. It would have deleted them itself on catching up, as in any move.
- **Cost:** None.
- **Test:** (1) `TestBootRecordShowsTheAgeOfAnInspectedDisk`, (2) `TestRepeatedPlanAcceptsNoNeedlessRollback`, (3) `TestRepeatedIngestThatNoShardHasSeenStaysClosedToClients`, (4) `TestSuccessorPrefersHoldersOfTheSourceLog`.
