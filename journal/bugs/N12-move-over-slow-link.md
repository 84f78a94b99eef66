# N12: a move over a slow link never ends

**Found by** a model tester of the core. **State:** fixed.

- **How it showed:** with 0.7 s between the shards and 6 MiB/s of writes, the copy fell further behind for as long as it ran.
- **Cause:** the source lifts its limit on writes 0.5 s after an export, in case the destination has stopped. Each round trip exceeded that.
- **Fix:** that time, and the one after which a destination counts as absent, grow by four round trips.
- **Result:** the tester's move ended after 104 s in one run. In another, on overloaded CPUs, it was gaining but had not ended at the script's limit of 120 s.
- **Cost:** writers of a moving span are slowed on such links, as they are on fast ones.
- **Test:** `TestWriteLimitOutlastsTheRoundTripToADistantDestination` in `internal/replica`.
