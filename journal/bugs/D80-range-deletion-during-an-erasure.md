# D80: the removal of an index or an aborted move could defeat an erasure

**Found by** [a model's review](../protocol-review-12.md), by reasoning. No value was ever shown to stay. **State:** fixed.

- **Cause:** a range deletion can replace a tombstone before that reaches its record. The replica repeated its erasure only after one kind, the release of a span.
- **Fix:** the engine counts the commits with a range deletion, and its erasure starts again after any. The replica's own check is deleted.
- **Cost:** an erasure of a replica also starts again after index purges and aborted moves.
- **Test:** `TestErasureStartsAgainAfterARangeDeletion` (engine).
