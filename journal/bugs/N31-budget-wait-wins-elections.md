# N31: a replica that waits for the apply budget wins elections

**Found by** a model tester of the fixes to storage and gateways. **State:** fixed.

- **How it showed:** with one node's databases frozen, 8 of 24 shards had no working leader for 20 s, although each had two healthy replicas.
- **Cause:** the fix of J21 counted only a replica with a batch in the database as stalled. The stalled batches held the node's whole budget, and its other replicas waited for that.
- **Fix:** `cannotApply` covers both waits.
- **Cost:** none measured.
- **Test:** `TestWinnerThatWaitsForTheApplyBudgetPassesItsLeadershipOn` in `internal/raftgroup`.
