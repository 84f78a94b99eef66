# F32: a read error in a blob file's rewrite panics the node

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** brief EIO errors after a Compact call ended the node with `Release called on a BufferPool with in-use buffers`.
- **Cause:** Pebble 2.1.7 does not close the rewriter's input after an error. The verification before the rewrite misses an error of the second read.
- **Fix:** Pebble never sees that error: the read is repeated until it succeeds. The error still stops the replica. If it lasts, `Close` leaves the
  database open, so that the rebuild proceeds. Only the call stack tells the rewrite's reads from others, and the test fails if Pebble renames those
  functions.
- **Rejected:** serving the rewrite from verified bytes in memory, which takes 64 MiB or more for each database.
- **Cost:** after a lasting error, the old database's open files keep their space until the node restarts.
- **Test:** `TestReadErrorInABlobFileRewriteDoesNotPanic` in `storage/engine`.

## Bytes that change after the verification

- **How it showed:** with reads delayed by 20 ms, a script zeroed most of a replica's blob files as soon as a rewrite had created its output. The node panicked with `unknown metadata type: <nil>`.
- **Cause:** Pebble reports the corruption that it finds in a rewrite or in a footer without the file's metadata.
- **Fix:** `verifiedBlobFile` checks the very bytes that Pebble gets: the footer, the size, and each block of a rewrite. A mismatch records damage and counts as a failed read, as above.
  With the same script, the node kept running and rebuilt nine replicas, three of them beside a blocked rewrite. No write was lost (one run of each build).
- **Wrong guess:** the script first took the blob file of a flush for the rewrite's output, so the verification found the damage in both builds.
- **Cost:** a further CRC32C of the rewritten bytes, which was not measured. Lasting damage keeps the old files' space until a restart, like a lasting error.
- **Test:** `TestAlteredReadInABlobFileRewriteDoesNotPanic` alters each read in turn, and panics without the fix.
