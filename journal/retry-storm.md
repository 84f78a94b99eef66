# The retry storm at four times the reference load

## Problem

The first run at 600,000 reads/s and 100,000 writes/s (d70ea10b; 21 gateways, 24 storage nodes, 48 shards, 50M objects) collapsed.
Read p99 was 20 s, and 1M requests failed. Each gateway sent 62,000 messages a second instead of about 9,000. Hosts withheld up to 60% of some storage machines.

No metric counts messages by kind, so this chain comes from the profiles and the code. A third of the CPU of two storage nodes was in `readMisses`. On two gateways,
about 60% of `operation.dispatch` came from backoff timers, and about half of `handleReply` was `retryLater`.

1. A node queued up to 32,768 cache misses, which is seconds of work. A gateway gives up a replica read after 0.1 to 1 s, so the node read keys that nobody awaited.
2. Every late or refused read became a single `ReadRequest` to the leader, which joined the same queue. It also left the window of its shard, which admitted the next read.
3. A leader with a full queue answers `StatusBusy`. Each operation repeated that after 1 to 100 ms, and at every change of the catalog.
   The window of [scale-overload.md](scale-overload.md) allows 10,000 retries a second for each gateway and shard, which is 210,000 for one shard with 21 gateways.

## Options

| Option | Verdict |
|---|---|
| A longer backoff | It slows every recovery. Not run. |
| A retry budget for each shard: two retries for each success, and 200 a second (kept) | A shard that refuses everything gets 200 requests a second from a gateway instead of 10,240. A backlog of 10,240 reads ends within 150 ms of the recovery. It covers point reads and writes. |
| A miss that has waited 50 ms gets `ReplicaReadBusy`. The gateway avoids that replica for 100 ms, returns the read to its window, and narrows the window (kept) | The read stays in batches, can go to any replica, and takes no slot from the writes. Measured only with the budget. |
| Also return a late read to the window while its shard answers others (e9a291b2, removed) | 12,285 messages for 48,962 answers in the test below. But a miss that takes longer than the batch and does not fill the cache never ended, which the review found. |

## Simulated time

`TestOverloadOfAllReplicasRepeatsFewReads` offers 20,000 reads/s for 5 s through 12 gateways, to three nodes that can read 7,680 misses a second together.

| Build | Messages from gateways | Requested keys | Answers |
|---|---|---|---|
| Before | 1,071,118 | 1,207,233 | 75,034 |
| Kept | 20,071 | 161,604 | 53,176 |

The old build answered more. Messages cost no time in the simulation, and each repetition is probably another chance of a cache hit.
My first test had one gateway and showed no storm, because one gateway's windows cannot fill the queue.
With only one slow node, the old build already moved reads to the others: it requested 50,987 keys for 40,000 reads, and the kept one 44,672.

## Real processes

Four gateways and three storage nodes on eight cores, with 400,000 objects and `--cache-size 16MiB`, for 14 s. For 7 s, the leader of the pods was
stopped for 30 ms of every 50. The counters cover the first 10 s. No run had a violation. "Not sent" are requests above the generator's limit of open requests, and there were no other errors.

| Share of the reference rates | Build | Gateway messages | Reads from the leader | Read p99, ms | Write p99, ms | Not sent |
|---|---|---|---|---|---|---|
| 0.5 | Before | 196,000, 191,000 | 3,795, 2 | 696, 69 | 279, 105 | 0 |
| 0.5 | e9a291b2 | 189,000, 198,000 | 36, 128 | 254, 537 | 255, 646 | 0 |
| 0.5 | Kept | 190,000 | 8 | 61 | 264 | 0 |
| 0.8 | Before, two earlier runs | 261,000, 302,000 | 36,463, 57,805 | 13,200, 13,300 | 1,074, 860 | 413,000, 359,000 |
| 0.8 | e9a291b2 | 207,000 | 102 | 13,800 | 680 | 372,000 |
| 0.8 | Before, alternating with the next row | 287,000, 250,000, 286,000 | 20,790, 23,573, 29,482 | 7,700, 13,500, 10,000 | 889, 629, 1,158 | 62,000, 352,000, 239,000 |
| 0.8 | Kept | 229,000, 231,000, 232,000 | 577, 635, 1,286 | 13,400, 12,800, 12,300 | 1,082, 1,099, 1,971 | 333,000, 333,000, 298,000 |

Four gateways are too few for the storm, so these runs do not confirm the fix. At 0.8 the cores are saturated. The kept build sent 8 to 20% fewer messages, but completed
0.86, 1.01 and 0.97 times as many reads, and its write p99 was higher in all three pairs. The old build's own runs differ by more than that loss of throughput.
A possible cause is that a window of 256 reads now bounds a slow shard, whose reads used to overflow to the leader.
An earlier pair at 0.5 on six cores was worse: 459,000 requests were not sent, against 211,000. Its new build ran on data that two earlier runs had changed, and I did not repeat it.

## Goodput on real processes

Six gateways and three storage nodes on four cores, with 100,000 objects, `--cache-size 16MiB` and 16,000 operations/s, for which a storage node took 0.41 cores.
For 12 s, SIGSTOP and SIGCONT limited each storage node to a share of a core. Rates are per second, from 4 s after that began. These are single runs, and none had a failure or a violation.

| Build | Cores of a node | Overload | Proportional capacity | Reads and writes | Watch events | Gateway messages | Backlog gone after |
|---|---|---|---|---|---|---|---|
| With the budget | 0.16 | 2.6 times | 6,200 | 3,600 and 1,550 | 400 | 10,700 | Not measured: the load ended first |
| With the budget | 0.08 | 5.1 times | 3,100 | 1,510 and 870 | 300 | 12,200 | The same |
| With the budget | 0.06 | 6.8 times | 2,300 | 1,300 and 880 | 230 | 12,900 | 6 s |
| v0.5.0 | 0.06 | 6.8 times | 2,300 | 1,350 and 50 | 130 | 21,100 | 10 s, 4 s after the load's end |

Goodput stays at 77% of capacity or more, and no lower than v0.5.0's. In an earlier pair, where a busy process competed for the nodes' core, it was lower: 1,600 reads and 950 writes
against 4,000 and 1,600, with 58,000 failed requests against 582. The nodes' CPU time was not measured there, and it grows with a build's runnable threads.
**Watchers fall behind under overload in both builds,** probably because lagging followers end their feeds. A write is sent 2.5 to 4 times.

## Not done

- Lists, feeds and `CallLeader` keep their own backoff.
- The 160 leadership transfers in a minute were not examined. Each one resends the open operations of its shard once, outside the budget.
- A late read still waits for the leader alone.
- Hedges were 5 to 18% of the reads, and have no budget.
