# N1013: a node that was killed keeps the data of a removed shard

**Found by** a model tester of the tools. **State:** open. It is a further limit of [D33](N225-removed-shard-keeps-disk-full.md), and loses no data.

- **How it showed:** a node that was killed before `shard remove` kept `removed-shard-*` after its start, although it had missed no election (4 of 4 runs).
  It deleted the directory if it had been cut off or stopped cleanly, or had flushed its database in the current term.
- **Likely cause:** the database has not been flushed since the term began, so its applied term is not that of the log's last entry.
  `preserveUndrainedReplica` then sends a query without a `TermChecksum`, which no peer confirms.
- **Fix:** none was tried. Status names the directory, for the operator to delete.
- **Test:** `TestKnownIssueReplicaOfARemovedShardStaysAfterACrash` (raftgroup) is expected to fail.
