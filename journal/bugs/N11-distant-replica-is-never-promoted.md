# N11: a distant replica is never promoted under load

**Found by** a model tester of the core. **State:** fixed.

- **How it showed:** under a few hundred writes a second, a repair on a spare node 0.5 s away never finished.
- **Cause:** a learner counted as caught up only within 64 entries of the leader, which commits more than that in one round trip.
- **Fix:** it is compared with the index that the leader had applied two round trips earlier.
- **Cost:** none.
- **Test:** `TestDistantFollowerIsCaughtUpUnderLoad` in `internal/raftgroup`.
