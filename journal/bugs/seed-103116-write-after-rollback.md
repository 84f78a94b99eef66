# A simulated write fails shortly after a rollback

**Found by** seed 103116 of `kshard-sim` at bbd6de0, one of the 4,800 seeds from 100000. **State:** open; no promise is known to be broken.

- **How it showed:** the liveness check's three attempts each failed within 100 ms. The shard had no leader yet, 3.1 s after its majority had returned.
- **Cause:** not established. The promised bound is 10 s, so the check probably ends too early with that seed's tuning. The slow election is unexplained.
- **Wrong guess:** that a power loss had dropped synced log records. The run's summary omits the fault that is still active, here a deliberate rollback.
- **Test:** `kshard-sim replay --seed 103116`. The check is unchanged.
