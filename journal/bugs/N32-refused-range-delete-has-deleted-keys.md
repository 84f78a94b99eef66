# N32: a range delete that has deleted keys is reported as refused

**Found by** a model tester of the fixes to storage and gateways. **State:** fixed.

- **How it showed:** `etcdctl del --prefix` got `ResourceExhausted`, which promises that nothing changed, after 3,968 of 20,000 keys were deleted.
- **Cause:** the fix of F33 added that refusal, and the range delete passed it on from a later batch.
- **Fix:** after the first delete, the error is `Unavailable`.
- **Cost:** none.
- **Test:** `TestRangeDeletionIsNotRefusedOnceItHasBegun`.
