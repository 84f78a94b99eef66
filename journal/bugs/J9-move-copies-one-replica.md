# J9: a move copies from one replica

**Found by** [the work on value checksums](../value-checksums.md#open), by reading. **State:** open; no fix has been tried yet.

- **How it shows:** the source's leader has a record with altered metadata, and no comparison has run since. It exports that record, all replicas of the
  destination store it, and the source's intact replicas delete theirs.
- **Cause:** only a value of format 4 or later has its own checksum. Nothing else in a chunk is checked against a second replica.
- **Fix left to try:** before it replies, the leader asks a follower for the checksum of the same versions: those through the chunk's revision, between
  its two cursors. A mismatch refuses the chunk and starts a comparison. A whole comparison before each move would take 43 minutes for 20 GiB.
- **Test:** `TestKnownIssueMoveCopiesAnAlteredRecord` in `internal/replica`.
