# N193: an outage that all gateways share made the busy ones withdraw

**Found by** [a model tester of the gateway's limits](../testers/gateway-limits.md), whose report names the script. **State:** fixed.

- **How it showed:** with some shards down, each pause of another storage node withdrew both busy gateways. v0.4.0 does that too.
- **Cause:** all slow services shared one age, which the dead shards kept above its threshold. They also made every answer conclusive.
  An idle gateway's older, lower score therefore counted at once.
- **Fix:** a gateway compares only the score that has lasted for the whole delay (`scoreHistory`). Unreachable services make an answer conclusive only if the other gateway has fewer.
- **Cost:** beside a dead shard, a gateway that is really slow withdraws after the usual 7.4 s instead of 0.9 s.
- **Tests:** `TestPausesOfAStorageNodeBesideADeadShardCauseNoWithdrawal` has 17 withdrawals without the fix. `TestSlowGatewayWithdrawsInTimeBesideADeadShard` guards the other direction.
