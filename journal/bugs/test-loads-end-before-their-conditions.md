# The load generator's tests need progress within a fixed time

**Found by** CI, which refused b009b457 for `TestFullListsHonorStartTimeAndCount`. **State:** fixed.

- **How it showed:** the test's list had not ended when its load did, after 3 s. With `-race` on two CPUs beside four busy loops, it failed in each completed run, and `TestRunAcceptsAllScenariosOnACorrectStore` failed too.
- **Cause:** each load had a fixed duration, and the tests required that certain operations had occurred in it.
- **Fix:** `runUntil` runs a load for its former duration, and then until the test's condition holds. The mock delays resumed watches until a compaction has passed them, so their expiry needs no timely compaction.
- **Wrong first:** the conditions alone. With 0.4 cores, the open loop collected a backlog of 100 s, and no list ended within 5 minutes. The tests now allow 32 open requests, and pass there.
- **Elsewhere:** `TestRedialRateIsBoundedOverAllPeers` waits for its minimum of dials, and `TestSlowPeerKeepsItsConnectionAndGetsFewAcknowledgements` for ten silent checks instead of 2 s. Neither was seen to fail.
