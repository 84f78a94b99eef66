# N182: a copied disk with the longest log left a shard without a leader

**Found by** [a model tester of recovery plans](../testers/recovery-plans.md), whose report names the script. **State:** fixed.

- **How it showed:** after a catalog recovery with five replicas, one lost and one copied, the three intact ones elected no leader.
- **Cause:** the fix of N105 requires the copy's log, and the copy waits for a leader or for all other voters.
- **Fix:** if only suspect replicas have the required log and a voter is lost, the plan founds a successor from that log.
  If the copy or the loss follows the plan, `recover shard`, which status names, accepts the shard and uses that log.
- **Rejected:** dropping the requirement would let a rolled-back voter outvote an acknowledged write (N105).
- **Cost:** such a shard gets a new ID, and needs the space of a second copy.
- **Test:** `TestSuspectReplicaWithTheRequiredLogFoundsASuccessorIfAVoterIsLost` (tools/recovery) and `TestShardRecoversIfTheLongestLogIsCopiedAfterACatalogRecovery` (simulation). Both fail without the fix. The script passes.
