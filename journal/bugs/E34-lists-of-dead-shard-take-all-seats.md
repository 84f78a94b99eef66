# E34: lists of a dead shard take kube-apiserver's concurrency

**Found by** a model tester of control planes, on 495467d5. **State:** fixed.

- **How it showed:** 100 clients listed pods while four of their shards were down. Reads of healthy shards took up to 15 s, or got status 429.
- **Cause:** each gateway holds `MaxOutageWaiters` lists for each dead shard, and assumes one seat for each. API priority and fairness gives a list ten or more.
- **Fix:** once a shard is down, a gateway holds one list of a span for it, or eight reads of single keys at a past revision. It counts lists instead of scans, so a list with several spans on that shard does not refuse itself.
- **Result:** in the same case, all 60 reads of a healthy shard took under 0.1 s, and the lists held 48 of 368 seats.
- **Cost:** a follower of a shard without a leader can still serve later pages, but now to only one list of each gateway at a time.
- **Tests:** `TestListsOfADeadShardHoldAboutAsManySeatsAsPointRequests`, `TestPinnedReadsOfADeadShardCountAsPointRequests` and `TestListWithSeveralSpansOnADeadShardWaits` (gateway).
