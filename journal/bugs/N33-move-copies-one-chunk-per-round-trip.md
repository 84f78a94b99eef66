# N33: a move copies one chunk for each round trip to a follower

**Found by** a model tester of the fixes to storage and gateways. **State:** fixed.

- **How it showed:** with round trips of 50 ms, a move copied 1.2 MiB/s. v0.4.0 copies 7.2 MiB/s.
- **Cause:** the fix of J9 confirms each chunk with a follower before it reads the next, and a chunk was 1/128 s of the rate.
- **Fix:** a chunk's size follows the time that the previous one took.
- **Cost:** none measured.
- **Test:** `TestScanKeepsItsRateIfEachChunkTakesARoundTrip`.
