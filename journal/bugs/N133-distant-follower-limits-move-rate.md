# N133: a move copies at most 1 MiB for each round trip to a follower

**Found by** a model tester of the promise record. **State:** fixed.

- **How it showed:** with the source's replicas 0.3 s apart, a move copied 3.0 MiB/s. The promised minimum is 4.
- **Cause:** the source built a chunk only after a follower had confirmed the previous one.
- **Fix:** it builds the next chunks meanwhile, and sends each in order once it is confirmed. The reproduction then copied 12.4 MiB/s (one run).
- **Cost:** the source holds the eight chunks of a pipeline instead of one, and a follower reads as many. Eight chunks per round trip remain the limit; the rate at 1.2 s was not measured.
- **Test:** `TestDistantFollowersOfTheSourceAllowTheMinimumCopyRate` in `internal/coordinator/controller`. It fails without the fix.
