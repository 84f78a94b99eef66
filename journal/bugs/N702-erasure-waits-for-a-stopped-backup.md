# N702: an erasure waited for a stopped backup, and blamed `min_retention`

**Found by** a model's review of the code. **State:** fixed.

- **Cause:** a continuous backup holds the compaction for up to two hours, and the driver named only one reason for a delay.
- **Fix:** the progress names the backup. The erasure fails with the way out once that backup has not reported for a minute, and during a restore or an import.
- **Cost:** none.
- **Test:** `TestCompactionDelayNamesItsCause` (server/erasure).
