# D21: a former leader raises `unknown_entries` after a lossless catalog recovery

**Found by** a model tester; it is what [N224](N224-false-fork-of-removed-shard.md) left. **State:** open. No fix was built.

- **Cause:** the log of that replica ends in entries that it has not seen committed, and the successor's source has a later term.
- **Rejected by reasoning:** Raft's leader completeness proves those entries redundant or uncommitted, but only if no disk was accepted with lost writes before that term. Nothing records such an acceptance for a shard,
  and it is the case for which the alarm exists. The leader may also have acknowledged an entry before it stored its commit index.
- **Test:** `TestKnownIssueLosslessRecoveryLeavesAForkOfAFormerLeader` is the expected failure.
