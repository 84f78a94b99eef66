# N152: a lossless catalog recovery during a move reports lost writes

**Found by** a model tester of the operator's tools. **State:** fixed.

- **How it showed:** the plan kept all writes, but the nodes of the move's destination kept forks and raised `unknown_entries`.
- **Cause:** the fix of F7 keeps every source with keys that its successor lacks, such as a partial copy. A node cannot tell that their owner is intact.
- **Fix:** `apply` records on each disk whether the plan has lost no key. Its successors then keep no such fork.
- **Cost:** none. A plan that may lose any key still keeps all such forks.
- **Test:** `TestLosslessRecoveryDuringAMoveLeavesNoFork` (simulation).
