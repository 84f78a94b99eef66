# N73: the retries of a blob file's rewrite prolong an outage

**Found by** a model tester of the fixes for disks. **State:** fixed.

- **How it showed:** after 35 s of read errors on all replicas, the shard took no write for more than 10 s further.
- **Cause:** the fix of F32 doubled the delay up to a minute, and the database cannot reopen before the read succeeds.
- **Fix:** the delay is at most 1 s.
- **Cost:** one failing read each second while the error lasts.
- **Test:** `TestRewriteContinuesSoonAfterLongReadErrors` in `internal/storage/engine`.
