# A simulated write fails shortly after a rollback

**Found by** seed 103116 of `kshard-sim` at bbd6de0, one of the 4,800 seeds from 100000. **State:** fixed.

- **How it showed:** the liveness check's three attempts each failed within 100 ms. The shard had no leader yet, 3.1 s after its majority had returned.
- **Cause:** that seed's network delays some messages by up to 1 s. Two successive vote requests arrived after their candidate had begun the next term. The seed's gateways have a window of 4 requests
  instead of 1,024. The workload's requests filled it, so the check's puts were queued. The shard counted as down, and every 100 ms `endExcessOperations` ended
  them with an unknown outcome, although they had never been sent.
- **Wrong guess:** that a power loss had dropped synced log records. The run's summary omits the fault that is still active, here a deliberate rollback.
- **Second wrong guess:** that the check's own parallel puts filled the window. Limiting them changed nothing.
- **Third wrong guess:** that the puts had expired in the queue, and that the check was wrong. It was weakened, and is restored; see [replaced-tests.md](../replaced-tests.md#changes-since-46b2496).
- **Fix:** a queued request that cannot have applied gets the definite refusal of a new one, `ResourceExhausted`. With the default window, that concerns large values and the first 8 s of an outage.
- **Test:** `TestQueuedOperationsForAShardThatIsDownGetADefiniteRefusal`. `kshard-sim replay --seed 103116` at bbd6de0 fails, and passes with the fix applied there.
