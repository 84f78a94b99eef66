# E16: a short outage of S3 fails a backup or a restore

**Found by** a model tester. **State:** fixed.

- **How it showed:** 5 s of 503 SlowDown, or a connection that closed before its first byte, ended the command (`short-s3-outage-fails-backup-and-restore.py`).
- **Cause:** each call had five attempts within about 2 s, and a download continued only after progress.
- **Fix:** one function repeats each call, each part of an upload and each read for 2 minutes. [The review of the client](../s3-client.md) has the rest.
- **Cost:** a server that never answers fails a command after 6 s instead of 2 s.
- **Rejected:** more attempts in the client library. Its delay overflows at the 37th attempt, and it has no limit on the total time.
- **Tests:** `TestEachCallOutlastsTransientFailures`, `TestDownloadOutlastsAConnectionThatDeliversNoByte` (objectstore).
