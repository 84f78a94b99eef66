# A range delete counts a key that expired before its commit revision

**Found by** `TestFailureOfEachPartyAtEachMoveStep`, with the attempted fix of [seed 370297](seed-370297-catalog-leader-without-shards-keeps-leading.md). **State:** open, without a test.

- **How it showed:** a range delete reported two keys at the commit revision 2209. One of them had its DELETE event at 2194.
- **Cause, by reading:** `canApplyWrite` lets each internal delete pass a committed fence, whatever its revision. An expiry can get its revision
  before the commit's barrier and enter the log after the commit. The count at the fence then includes its key.
- **Not tried:** admitting only internal deletes above `activeDeletion.Revision`.
