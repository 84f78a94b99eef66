# N182: a copied disk with the longest log leaves a shard without a leader

**Found by** [a model tester of recovery plans](../testers/recovery-plans.md), whose report names the script. **State:** open.

- **How it shows:** after a catalog recovery with five replicas, one lost and one copied, the three intact ones elect no leader.
- **Cause:** the fix of N105 requires the copy's log, and the copy waits for a leader or for all other voters.
- **Fix:** none tried yet.
- **Test:** only the script.
