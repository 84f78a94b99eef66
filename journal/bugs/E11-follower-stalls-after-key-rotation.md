# E11: `--follow` stalls after a key rotation

**Found by** a model tester. **State:** fixed.

- **How it showed:** the follower took the segments of the new key for damage, and neither exited nor advanced (`standby-stalls-after-key-rotation.py`).
- **Cause:** it read the key file once.
- **Fix:** an archive reads the file for each object, as for E7. The follower retries a segment of an unknown key, and no longer loads a base because of it.
- **Cost:** none measured.
- **Tests:** `TestFollowerAdoptsKeysAndIndexesAndChecksSizes` (test/backup).
