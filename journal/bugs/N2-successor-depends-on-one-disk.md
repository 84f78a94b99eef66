# N2: a catalog recovery made a shard with a majority depend on one disk

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The source was damaged or lost before the start. The successor had no data, although another node had every write.
- **Cause:** Only the selected replica founded the successor with data.
- **Fix:** Every replica whose log ends in the same term and index does so, also in `recover shard`. The catalog's plan prefers their nodes.
- **The only longest log:** If that source is lost, the successor must not elect a leader by itself: the shorter logs may be rolled back (N105). The other replicas now stay in the store until a majority of the successor has data, whatever their logs. Status and `recover shard` name `recover catalog`, which continues from the longest of them. Before, both offered only `--backup` or `--empty`, and a log that ended in an earlier term became a fork at once.
- **Not built:** Founding the successor from shorter logs too would spare that second restart. Such a founder may have missed a move and would claim keys that it lacks, and it would still need a snapshot, since the successor's log starts at the source's end.
- **Cost:** The alarm of a replica with later entries waits for the successor's majority.
- **Test:** `TestSuccessorSurvivesTheLossOfItsSource`, `TestSuccessorSurvivesTheLossOfASourceWithALongerLog` (simulation), `TestReplacedReplicaStaysUntilTheSuccessorHasData` (raftgroup).
