# N231: a witness that loses only marks vouches for a rolled-back disk

**Found by** a model tester of the promise record, by reading. **State:** fixed.

- **How it showed:** only in a test. A witness returned on a snapshot during the same boot, and a replica's snapshot without an acknowledged entry passed its check.
- **Cause:** storing a mark did not raise the witness's sequence number, so its boot record still matched.
- **Fix:** from format 5, a query that stores a new mark or an override raises it. Periodic reports do not, since two idle witnesses would keep raising each other's. A witness that has not passed its own check raises it only afterward.
- **Cost:** each such write also updates the boot record. A query that follows a report of the same mark takes one more fsync. Neither was timed.
- **Test:** `TestWitnessThatLosesOnlyMarksIsSuspect` in `internal/raftgroup`, which fails without the fix.
