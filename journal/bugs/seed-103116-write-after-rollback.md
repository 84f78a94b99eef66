# A simulated write fails shortly after a rollback

**Found by** seed 103116 of `kshard-sim` at bbd6de0, one of the 4,800 seeds from 100000. **State:** the check was wrong, and is corrected.

- **How it showed:** the liveness check's three attempts each failed within 100 ms. The shard had no leader yet, 3.1 s after its majority had returned.
- **Cause:** that seed's network delays some messages by up to 1 s. Two successive vote requests arrived after their candidate had begun the next term. The seed's gateways have a window of 4 requests
  instead of 1,024. The workload's requests filled it while they waited for the leader, so each put of the check expired in the queue.
- **Wrong guess:** that a power loss had dropped synced log records. The run's summary omits the fault that is still active, here a deliberate rollback.
- **Second wrong guess:** that the check's own parallel puts filled the window. Limiting them changed nothing.
- **Fix:** with a small window, the check repeats a put that began while the shard had no leader, for at most the promised 10 s.
- **Test:** `kshard-sim replay --seed 103116` at bbd6de0 fails, and passes with that change applied there.
