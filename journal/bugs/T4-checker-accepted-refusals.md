# T4: the promise checker accepted refusals in any flooded namespace

**Found by** a review of the tests that had been relaxed. **State:** restored.

- **How it showed:** since 725926e, a flood of reads excused `too many requests` for other clients of a healthy shard, which P9 forbids.
- **Now:** a refusal is accepted only for keys of a shard whose majority the test has stopped, as P5 allows. That holds until 10 s after the nodes start again or,
  for the paused shard, until its backlog has been answered. It covers the refusals after 8 s without a leader (F33). A refused write must still never apply.
- **Test:** `TestCheckerDetectsPlantedErrors` has a refusal in another namespace, and one after the outage.
