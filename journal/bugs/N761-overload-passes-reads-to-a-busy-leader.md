# N761: the start of an overload passes reads to a busy leader

**Found by** `TestOverloadOfAllReplicasRepeatsFewReads`, once the [history](../change-history.md) took a part of the caches, and [a model's review](../protocol-review-17.md). **State:** fixed.

- **How it showed:** the gateways sent 0.507 messages for each answer, against a limit of 0.5. Of those, 45% were single reads for the leader.
- **Cause:** in the first second, the estimates of latency still describe cache hits. Batches then passed about 2,100 reads to the leaders after 100 ms,
  although nearly all of their replicas were answering other reads. The leaders were busy, so each read was sent five times. With the history, the gateways sent a third more such requests.
- **Fix:** if a replica of a shard has refused a read as busy since a batch started, the batch waits twice as long before it passes that shard's reads to the leader.
- **Result:** on seeds 1 to 8, the messages for each answer fell from 0.45 to 0.51 to between 0.24 and 0.29. This was not run on real processes.
- **Cost:** the same runs answered 5% fewer reads during the overload. As in [retry-storm.md](../retry-storm.md), messages cost no simulated time, and a repetition may hit a cache.
  A read of a busy shard whose replies are lost takes 0.1 to 0.8 s longer.
- **Test:** the test above, with its original seed and limit, fails without the fix.
