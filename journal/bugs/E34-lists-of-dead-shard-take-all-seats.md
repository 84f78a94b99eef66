# E34: lists of a dead shard take kube-apiserver's concurrency

**Found by** a model tester of control planes, on 495467d5. **State:** open.

- **How it showed:** 100 clients listed pods while four of their shards were down. Reads of healthy shards took up to 15 s, or got status 429.
- **Cause:** each gateway holds `MaxOutageWaiters` lists for each dead shard, and assumes one seat for each. API priority and fairness gives a list ten or more.
- **Tried:** nothing yet.
- **Test:** `TestKnownIssueListsOfADeadShardHoldMoreSeatsThanPointRequests` (gateway) is expected to fail.
