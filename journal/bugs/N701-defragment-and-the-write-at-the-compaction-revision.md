# N701: Defragment differs from etcd for the write at exactly the compaction revision

**Found by** the model that fixed [E44](E44-defragment-discards-compaction-revision.md). **State:** open.

- **Effect:** after `compact R` and `defrag`, a watch from R of the key that was written at R expires, where etcd sends the event without its previous value. A watch from R+1 works.
  If R+1 has a write, the watch works, but the value that the write at R has replaced stays on disk until a later compaction and erasure. `kshard erase` has neither limit.
  A long response at R that is already being sent when Defragment starts can expire too; its repetition succeeds.
- **Cause:** the store discards a change and the version that it has replaced together, and has no event without its previous value.
- **Why it is open:** such an event needs a new log entry, and changes to moves, retried writes and the watch path. It was not built.
  A gateway could rebuild the event of a put from the version that R has left, but only by a scan of the watch's range, and not that of a delete, whose key is gone.
- **Test:** `TestKnownIssueWatchFromTheCompactionRevisionExpiresAfterDefragment` (gateway).
