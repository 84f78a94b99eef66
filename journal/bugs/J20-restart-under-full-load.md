# J20: requests fail under the full load after a restart of all nodes

**Found by** the project's earlier runs on separate machines. **State:** open.

- **How it shows:** in the first 22 s, 11% of the reads and 1% of the writes failed. It [repeats on one machine](../earlier-figures.md#a-restart-of-all-nodes), without a wrong answer.
  Nearly all failures there are requests that the generator did not send, because 200,000 were waiting. With at most 48,000 open requests, as 80 API servers allow,
  kshard refused none, and the slowest took 16 s.
- **Cause:** while [the caches load](../warm-start.md), the cluster has about an eighth of its capacity, and no replica is warm. The excess can only wait or be refused.
- **690fad1 is not the fix.** At 175,000 operations/s, 33% of the requests failed with it and 30% without. Small values need few file mappings, so it may still help with large ones.
- **Tried:** serving before loading, with 16 jobs for cache misses instead of 3, and one job for the load. At that rate the first 12 s served 49,000 operations/s instead of 21,000.
  But the failures lasted 40 s instead of 20, and 45% of the requests failed, 21,000 of them by a timeout. It was not kept.
- **Now:** the excess [waits for 8 s](N781-cold-start-refuses-requests.md), and is then [refused](../overload-refusal.md). Only `scripts/measure_load.py cold-start` measures the cold capacity.
- **Test:** `TestKnownIssueBacklogOfALongCacheLoadIsRefused` is the expected failure, on a scripted shard.
