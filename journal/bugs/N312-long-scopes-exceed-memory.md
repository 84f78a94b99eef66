# N312: long namespaces or types take replicas past their memory limit

**Found by** [a model tester of the core](../testers/core-promises.md). **State:** fixed; for segments, from format version 5.

- **How it showed:** with namespaces of 4,000 bytes, nodes of 256 MiB reached 330 MiB, and again at each start. With 49,000 such types, a Compact took them to 495 MiB. Kubernetes sends no such names.
- **Cause:** the open segment of the change log and the cache of marks were bounded by counts, but hold a whole prefix for each element.
- **Fix:** a segment ends once its scopes total 512 KiB. That changes the stored bytes, so only entries of format version 5 do it. The cache is emptied at 4 MiB.
  The three cases of the scripts now peak at 150, 194 and 202 MiB.
- **Cost:** scopes that average over 128 bytes get shorter segments, and so more index records.
- **Tests:** `TestLongNamespacesEndASegmentAlikeAfterARestart` and `TestCachedMarksOfLongTypesAreBounded` fail without the fix.
