# N431: a move to a shard that was recovered before format version 5 discards healthy history

**Found by** [a model tester of upgrades](../testers/upgrade-procedures.md), as a lead. **State:** open, as a delay.

- **How it showed:** a cluster of v0.4.0 recovered a shard and was upgraded. Pods moved to the successor, and a read of them from before the recovery failed as compacted.
- **Cause:** that of [N3](N3-move-to-recovered-shard-discards-history.md). Before format version 5, a recovery sets the compaction revision of the whole successor, and the activation leaves it.
- **Why it is open:** the successor's replicas may have discarded history up to that revision, so lowering it risks wrong answers in place of an error. No fix was built: it changes what the activation's log entry does, and no command can restore discarded history.
- **The same cause without an upgrade:** disk pressure also raises one shard's compaction revision, until the cluster's passes it.
- **Options that were examined in the code, and not built:** a store discards each log with one ascending cursor, so it cannot keep older history for an arriving span.
  Refusing such moves would block a drain, or the relief of a full disk, for `min_retention` or longer, to spare one relist.
- **Effect:** clients list again. It ends once the cluster's compaction revision has passed the recovery.
- **Why it is no wrong answer:** only the shard's compaction revision is too high. Current values are intact, and a read or a watch below it gets etcd's compaction error, never other data or a gap.
- **Test:** `TestKnownIssueMoveToAShardWithItsOwnCompactionDiscardsHistory` (gateway) is the expected failure. It forces the shard's compaction, since this program cannot run a recovery in format 4.
