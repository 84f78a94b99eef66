# N666: over 2,048 range deletes during an outage of the backup hide past states

**Found by** a model's review of the code, and not reproduced on processes. **State:** open. It follows from [N166](N166-long-prefixes-expire-other-keys.md).

- **Effect:** a shard merges its oldest hidden intervals above 2,048 and 256 KiB. A backup that reads that period only later cannot restore a state inside the merged interval.
  It gives the state before the interval. The last state and all later ones are exact, and a backup that is current never reads a merged interval.
- **Change:** a restore named that substitution only for `--revision`. It now does for `--time` too.
- **Rejected:** keeping all intervals that a backup holds, which would unbound each shard's replicated state. The log cannot infer them, since other writes interleave with the deletes.
- **Test:** `TestHiddenIntervalsAreMergedAboveTheirSizeLimit` shows the merge. `TestKnownIssueMergedIntervalsHideAStateBetweenDeletions` is the expected failure.
