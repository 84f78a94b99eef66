# J9: a move copies from one replica

**Found by** [the work on value checksums](../value-checksums.md#open), by reading. **State:** fixed in format 5, except for D83.

- **How it showed:** in a test, the source's leader had a record with an altered version number, and exported it. All replicas of the destination
  would store it, and the source's intact replicas would delete theirs.
- **Cause:** only a value of format 4 or later has its own checksum. Nothing else in a chunk was checked against a second replica.
- **Fix:** the leader asks the other voters for the checksum of the versions that it has read from its database: those through the chunk's revision and
  between its two cursors, so a missing record counts too. It replies once one agrees. A mismatch starts a comparison, which rebuilds the wrong replica.
- **Rejected:** a whole comparison before each move. It takes 43 minutes for 20 GiB, and misses a later alteration.
- **Limit:** a follower that is an unconfirmed copy of the leader confirms its error ([D83](../leads-of-the-gateway.md#d83-a-copy-confirms-an-altered-record)). The marks of discarded history are not compared.
- **Cost:** every replica of the source reads the moving span, and each chunk takes one more round trip.
- **Test:** `TestMoveExportsOnlyWhatASecondReplicaHas` in `internal/replica`.
