# N2: a catalog recovery made a shard with a majority depend on one disk

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The source was damaged or lost before the start. The successor had no data, although another node had every write.
- **Cause:** Only the selected replica founded the successor with data.
- **Fix:** Every replica whose log ends in the same term and index does so, also in `recover shard`. The catalog's plan prefers their nodes.
- **Notes:** If the source's log is longer than all others, as after a crash under load, the successor still depends on that disk. The other replicas then become forks, and need `kshard fork export`.
- **Cost:** None.
- **Test:** `TestSuccessorSurvivesTheLossOfItsSource` (simulation). `TestSuccessorSurvivesTheLossOfASourceWithALongerLog` is the expected failure
  for the open case. It does not fail if the last entry reaches the followers.
