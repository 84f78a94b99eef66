# D27: an erasure omits key names, and frequent moves delay it

**Found by** [a model tester](../testers/lists-pacing-and-quorums.md), and in the documents. **State:** open.

- **How it showed:** `kshard erase` did not end in 2 minutes during frequent moves.
- **Cause:** a released span restarts the rewrite of its replica. Before ebb4abf2, it restarted that of all replicas of the node.
- **Remainder:** a shard that keeps releasing spans can still delay an erasure.
- **Scope:** [an erasure](../erasure.md) verifies the values in the nodes' files. It covers no key names, backups or blocks that the file system has freed.
- **Test:** `TestHintsAndErasureStayExactUnderRandomFaults` showed the fixed part.
