# N531: an import misses an election in etcd if its last correction then waits for a whole quiet period

**Found by** a model tester of restores and imports. **State:** fixed.

- **How it showed:** the import succeeded, and a key expired 20 s before its lease (`long-correction-hides-election.py`). It now expires 0.4 s after it.
- **Cause:** the fix of [N501](N501-election-during-last-correction.md) took a quiet period that had passed for proof that the TTLs were current.
- **Fix:** the last step before the cut-over compares etcd's term with that of the TTLs, and repeats the correction if they differ.
  A renewal during such a wait changes no term, so a correction that took over 2 s is repeated too; see [N533](N533-retried-correction-lengthens-ttl.md).
- **Cost:** one more correction in those cases.
- **Tests:** `TestCutoverRepeatsACorrectionThatOverlapsAnElection` and `TestCutoverRepeatsASlowCorrectionThatOverlapsARenewal` (tools/transfer) fail without the fix.
