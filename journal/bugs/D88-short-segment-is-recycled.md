# D88: a recycled short segment makes a healthy disk suspect

**Found by** [a model's review](../protocol-review-14.md). **State:** fixed.

- **How it showed:** in a test, an intact log reported lost records at its next open. That raises `damaged_log`, and its replicas vote only after they have caught up. No data is lost.
- **Cause:** `recoverTail` expects former contents only in a file of the full segment size, but the short last segment of v0.4.0 was recycled too.
  If the new records ended within a header's length of the former ones, the remaining bytes looked like a damaged record.
- **Fix:** only a file of the full size becomes a spare. That also covers a segment that an erasure or damage ended early, before a restart.
- **Cost:** one new file in place of such a segment.
- **Test:** `TestShortSegmentIsNotRecycled`, which fails without the fix. It was not shown on real processes.
