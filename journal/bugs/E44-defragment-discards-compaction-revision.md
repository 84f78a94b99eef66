# E44: Defragment discarded the revision of the last Compact call

**Found by** a model tester. **State:** fixed, except for [N701](N701-defragment-and-the-write-at-the-compaction-revision.md).

- **How it showed:** after `etcdctl compact R` and `defrag`, a read at R failed as compacted. etcd serves it.
- **Cause:** a compaction at R keeps the value that the write at R has replaced, so Defragment compacted R+1 to erase it.
- **What failed:** erasing only below R. One of 100 plaintext Secrets then stayed on disk, because the last rewrite was at R.
- **Fix:** Defragment compacts R+1 only if no shard has an event there. A gateway serves a read at R from R+1, after checking the same for the span, since v0.6.0 has compacted revisions with a write.
- **Cost:** one more request for each part of such a read. No format changes.
- **Tests:** `TestDefragmentKeepsTheCompactionRevisionReadable` and `TestReadBeforeAnErasureRevisionWithAWriteExpires` (gateway), `TestErasedValuesLeaveAllFiles`.
