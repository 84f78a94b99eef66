# N208: an idle cluster is never safe while a follower is 0.8 s from the controller

**Found by** [a model tester of the core record](../testers/core-record.md). **State:** fixed up to a round trip of 1.5 s.

- **How it showed:** `status --wait-until-safe` failed with `shard 1 has a lagging replica`, which blocked the documented rolling restart.
- **Cause:** a data shard's follower had 750 ms to answer, whatever its round trip. That limit also kept leaderships away from distant followers.
- **Fix:** the probe allows for the round trip, and the choice of a new leader has the limit instead.
- **Cost:** a status takes longer by that round trip.
- **Test:** `TestStatusDoesNotTakeADistantFollowerForALaggingOne`, which fails without the fix, and the script `distant-follower-is-never-safe.py`.
  `TestKnownIssueStatusTakesAVeryDistantFollowerForALaggingOne` is the expected failure for 2 s.
