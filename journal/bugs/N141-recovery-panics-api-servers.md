# N141: a recovery that lost `compact_rev_key` made API servers panic

**Found by** a model tester of Kubernetes clients.

- **How it showed:** after `recover shard --backup` from a backup without that key, kube-apiserver 1.34 and 1.37 exited at their next compaction.
- **Cause:** the compactor compares the key's version, and indexes the result of the failure branch without a check. Only a recovery or a deletion removes the key under it.
- **Fix:** after any recovery of the key's span, a gateway answers that failed compare of the absent key with an error, which names the remedy. Creating the key in each recovery would add data that the plan does not name, and race with the first request.
- **Cost:** until the key exists again or one API server restarts, only `max_history_age` and disk pressure compact.
- **Test:** `TestCompactorGetsAnErrorAfterARecoveryHasLostItsKey`.
