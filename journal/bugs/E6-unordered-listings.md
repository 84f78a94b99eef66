# E6: a restore from a server with unordered listings lacks writes

**Found by** a model tester. **State:** fixed.

- **How it showed:** on a mock that lists keys in the order of their hashes, restores lacked up to 54 of 61 writes (`unordered-s3-listing-restores-old-state.py`).
- **Cause:** the client took listings to be sorted, and `start-after` to select by name. S3's API promises both only for general purpose buckets.
- **Fix:** the client filters and sorts the names itself. It sends `start-after` only to Amazon's general purpose buckets.
- **Cost:** on other servers each listing of the log reads all its names: 260 requests at the default retention. A promotion now lists once instead of three times.
- **Rejected:** detecting the order from a listing. A short or a sorted page proves nothing about the next one.
- **Tests:** `TestListingIsCompleteAndSortedOnAnUnorderedServer` (objectstore). `TestInterruptedCommandsLoseNoWrite` runs on such a server.
