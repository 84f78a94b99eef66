# D3: the original of an accepted clone passes its disk check

**Found by** a model, on v0.5.0. **State:** open; no fix is possible.

- **How it showed:** a node moved to a clone with `--accept-copied-disk`, and later started on its original beside a stale peer. Every run read stale data, and 2 of 7 lost a write.
- **Cause:** the original [matches the boot record](../coordinator-witnesses.md) of its first machine, like the disk of any restarted process.
- **Why no fix exists:** its volume, its record and the peer equal those of a plain restart beside a dead node, which must proceed. The operator must destroy the original.
- **Test:** `TestKnownIssueOriginalOfAnAcceptedClonePassesItsCheck` is the expected failure.
