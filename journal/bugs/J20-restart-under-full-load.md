# J20: requests fail under the full load after a restart of all nodes

**Found by** the project's earlier runs on separate machines. **State:** open.

- **How it showed:** in the first 22 s, 11% of the reads and 1% of the writes failed.
- **Cause:** the caches were still loading; see [the runs](../warm-start.md).
- **Fix:** 690fad1 may have fixed it. The run has not been repeated.
- **Test:** none. The case needs the full data set and load.
