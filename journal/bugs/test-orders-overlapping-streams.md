# The conformance suite required an order of overlapping reads

**Found by** repeated runs on a loaded machine. **State:** fixed in the test.

- **How it showed:** `TestStorageCompaction/EmptyKeyPrefix/List,RangeStream=true` failed in 1 of 3 runs of the package, because a header had revision 769 after another had 770.
- **Cause:** the upstream subtests list in parallel. `ordinalAdaptor` serializes unary calls but not streams, and compared each header with all that it had processed before.
  The revision can advance without a write, so a stream that was sent earlier can finish later with the lower one. The log has no send times, so this follows from the code and the parallel subtests.
- **Fix:** a header is compared with the highest revision that was reported before its request was sent. A stale read still fails.
- **Test:** the same test passed the next 6 runs. The overlap was not forced.
