# F32: a read error in a blob file's rewrite panics the node

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** brief EIO errors after a Compact call ended the node with `Release called on a BufferPool with in-use buffers`.
- **Cause:** Pebble 2.1.7 does not close the rewriter's input after an error. The verification before the rewrite misses an error of the second read.
- **Fix:** Pebble never sees that error: the read is repeated until it succeeds. The error still stops the replica. If it lasts, `Close` leaves the
  database open, so that the rebuild proceeds. Only the call stack tells the rewrite's reads from others, and the test fails if Pebble renames those
  functions.
- **Rejected:** serving the rewrite from verified bytes in memory, which takes 64 MiB or more for each database.
- **Cost:** after a lasting error, the old database's open files keep their space until the node restarts.
- **Limits:** bytes that change between the verification and the rewrite can still cause the panic. That has no test: a panic in a goroutine of Pebble ends the test program.
- **Test:** `TestReadErrorInABlobFileRewriteDoesNotPanic` in `storage/engine`.
