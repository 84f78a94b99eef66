# N163: a partial backup of a revision inside a range delete fails

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** fixed.

- **How it shows:** it fails beside a dead or recovered shard.
- **Cause:** `findReadableRevision` also counts the omitted spans.
- **Fix:** the command passes only the spans that it saves. A shard that refuses the revision counts as reachable.
- **Cost:** the restart at the earlier revision probes a dead shard for another 10 s.
- **Test:** `TestPartialBackupInsideARangeDeletionReadsNoMissingSpan`, and `TestOperationsOfAPartialBackupNeedNoOtherShard` for the gateway. The script passes.
