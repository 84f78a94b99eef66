# N226: a failed restore gave advice that could not work

**Found by** a model tester of the operator's procedures. **State:** the advice is corrected. A repetition still uses no added shard.

- **How it showed:** after "add disk space or shards, and repeat the command", added shards got no keys.
- **Cause:** no span moves while a restore or an import is unfinished.
- **Fix:** the error names `--abort` as the step between, and a repetition warns of shards that it cannot use.
  An automatic abort was rejected: running API servers would see an empty cluster.
  Moves during an ingest were not built. A shard takes a move that its view lacks for the end of the ingest, and a paused command stores by the former routes, so both fences would have to be replaced.
- **Cost:** none.
- **Test:** none for the text. `TestKnownIssueRepeatedRestoreAssignsNoKeysToAddedShards` (tools/transfer) is the expected failure. The control of the tester's script runs the advised steps.
