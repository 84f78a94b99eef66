# N1014: a standby's skip over lost writes gives two objects one resourceVersion

**Found by** a model tester of the tools. **State:** open. It came with 8a720c75, before which the standby loaded everything in this case ([N672](N672-gap-deletes-standby.md)).

- **How it showed:** after a skip over a rollback or `recover shard` of the source, 3 to 23 of 2,400 to 13,000 objects shared a resourceVersion on the promoted cluster, against P6.
  With three such objects, moves, an erasure, a backup and a restore stayed exact.
- **Cause:** a key that has returned to an earlier version gets a revision inside the gap, by a hash of the key. Another key may have that revision.
- **Fix:** none was tried. The gap can have fewer unused revisions than such keys, and the later revisions belong to the source.
- **Test:** `TestKnownIssueSkipGivesTwoObjectsOneRevision` (test/backup) is expected to fail.
