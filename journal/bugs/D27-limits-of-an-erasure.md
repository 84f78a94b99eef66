# D27: an erasure omits key names, and frequent moves delay it

**Found by** [a model tester](../testers/lists-pacing-and-quorums.md), and in the documents. **State:** open.

- **How it showed:** `kshard erase` did not end in 2 minutes during frequent moves.
- **Cause:** a released span restarts the rewrite of its replica. Before ebb4abf2, it restarted that of all replicas of the node.
- **Remainder:** a shard that keeps releasing spans can still delay an erasure.
- **Scope:** [an erasure](../erasure.md) verifies the values in the nodes' files. It covers no key names, backups or blocks that the file system has freed.
- **Why the delay stays:** a move can carry an old value to a replica that has already reported its discard, so an erasure needs one pass over the nodes without any move.
  In a simulated cluster it still ended during 30 s of consecutive moves. Only overlapping or stalled ones delay it. No weaker condition was found that is evidently safe.
- **Why the scope stays:** the watermark of a namespace keeps its name for 24 hours, which lets watches of the others resume. No node controls backups or freed blocks.
- **Tests:** `TestKnownIssueMoveDelaysAnErasure` (gateway) and `TestKnownIssueNamespaceOfADiscardedKeyStaysStored` (mvcc). `TestHintsAndErasureStayExactUnderRandomFaults` showed the fixed part.
