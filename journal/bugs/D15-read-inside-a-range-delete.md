# D15: a read that names a revision inside a range delete sees a part of it

**Found** in the documents. **State:** open; no fix is possible while each revision has one write.

- **What holds:** current reads and backups see all keys or none. A count at the revision of a put of another key, between the two shards of a deletion, found 3 of its 7 keys.
- **Why it stays:** that is the state which the watch events give. [Each other answer](J12-range-delete-is-not-atomic.md#revisions-inside-a-deletion-cannot-be-readable) contradicts them.
  v0.5.0 refused the read as compacted, which was a wrong answer too. One revision for all deletes would need a watch response of unbounded size.
- **A failed final check:** such a call has deleted all its keys, and its `Unavailable` says that it is committed ([N323](N323-keys-precede-range-delete-revision.md)). That answer is true.
- **Test:** `TestKnownIssueRevisionInsideARangeDeletionHasPartOfItsKeys` (simulation).
