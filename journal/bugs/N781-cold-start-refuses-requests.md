# N781: a cold start refuses requests that could have waited

**Found by** `scripts/measure_load.py cold-start --duration 30 --start-delay 20`, after [the refusal of overloads](../overload-refusal.md). No release has it. **State:** fixed from format version 7.

Each row is one run with 4M objects and 175,000 requests/s, in this order on the same data. None had a wrong answer or an unknown outcome.

| Build | `--max-in-flight` | Refused | Dropped by the generator | Slowest read, s | Last failure after, s | Within the SLO after, s |
|---|---|---|---|---|---|---|
| 91f6ae7a | 48,000 | 0 | 147,548 | 2.2 | 4 | 7 |
| With refusals | 48,000 | 85,678 | 178,809 | 2.9 | 6 | 8 |
| With refusals | 200,000 | 166,950 | 0 | 3.3 | 6 | 9 |

- **Cause:** a shard's queue counts as overloaded after 1.5 s of service, and the caches need longer to load. The gateway did not know that the capacity was about to rise.
- **Fix:** a node states in each reply to a replica read whether it loads its cache. While the node that serves a queue does, a backlog counts as an overload only from an age of 8 s.
  The existing flag `IsCold` does not suffice: a follower that lags because of an overload sets it too.
- **The first version failed.** It counted 8 s of service instead of the backlog's age. When the nodes took 16 s to open their replicas, 7,291 writes expired with an unknown outcome, against 18 without the fix.

Real processes: 900,000 objects of 300 bytes, 8,750 requests/s, and three CPUs. The nodes could read 15 MB/s from 1.2 to 7.2 s after their start.

| Build | Refused | Unknown outcomes | Slowest read, s | Slowest write, s |
|---|---|---|---|---|
| 25960d19 | 37,100 and 20,300 | 0 | 6.5 and 6.5 | 5.9 and 5.9 |
| With the fix | 0 and 0 | 0 | 6.7 and 8.0 | 6.0 and 5.8 |

Two further runs are omitted: the host withheld most CPU time in one of 25960d19, and the script missed its schedule in one with the fix. The run with 4M objects has not been repeated.

- **Cost:** one byte in each reply. A lasting overload during a load is refused up to 8 s later.
- **Limits:** a longer backlog is still refused ([D42](J20-restart-under-full-load.md)). A gateway that sends a node no reads does not learn of its load.
- **Tests:** `TestShortOverloadOfAColdStartIsNotRefused`, `TestOverloadDuringALongCacheLoadIsRefusedBeforeWritesExpire` (shardclient), `TestBacklogOfReadsIsNotRefusedWhileReplicasLoadTheirCaches` (gateway) and `TestNodeIsColdWhileItOpensItsReplicas` (replica).
