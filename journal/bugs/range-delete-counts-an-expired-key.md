# A range delete counts a key that expired before its commit revision

**Found by** `TestFailureOfEachPartyAtEachMoveStep`, with the fix of [seed 370297](seed-370297-catalog-leader-without-shards-keeps-leading.md). **State:** fixed.

- **How it showed:** a range delete reported two keys at the commit revision 2209. One of them had its DELETE event at 2194.
- **Cause:** `canApplyWrite` let each internal delete pass a committed fence, whatever its revision. An expiry can get its revision
  before the commit's barrier and enter the log after the commit. The count at the fence then includes its key.
- **Fix:** only internal deletes above the commit revision pass. The range delete then deletes that key itself. Fences exist only in format version 5, so no released log changes its effect.
- **Test:** `TestCommittedFenceAdmitsOnlyDeletesAboveItsRevision` in `internal/replica` fails without the fix. The case that showed the bug passes.
