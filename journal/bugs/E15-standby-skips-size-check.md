# E15: a standby stores objects that no client can update

**Found by** a model tester. **State:** fixed.

- **How it showed:** an object of 1.9 MB arrived in a segment, and after the promotion its update exceeded the standby's request limit (`promote-skips-size-check.py`).
- **Cause:** only the first load made the check `sizes`.
- **Fix:** each batch is checked before it is stored. The command fails with the key, as a restore does.
- **Cost:** the standby stays before that object until the operator raises the limit or accepts the check. Its lag alert fires meanwhile.
- **Rejected:** a check at the promotion. Without the location it would read every value of the cluster.
- **Tests:** `TestFollowerAdoptsKeysAndIndexesAndChecksSizes` (test/backup).
