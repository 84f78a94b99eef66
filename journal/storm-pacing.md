# Pace a storm at the gateways, and start its lists by the number under way

## Problem

[The first table](storm-time.md) shows a storm on saturated CPUs. Each hop of a page waited for a CPU, where no priority applies, so the lists of all pods took 25 to 40 ms for each of 2,667 pages.
Lists of 50,000 to 240,000 objects started in the first seconds and ended with the last, so their watches replayed the whole storm.

## Method

A build with switches that changed every 3 s in random order, under the reference load and 15 lists of the five largest types in a loop. *Half* is half of the rates, nodes and objects on 8 cores, with the generator
on 4 and other jobs on the remaining 20. *Full* is the reference load on 16 cores. **The host withheld up to 2.2 of the servers' cores, which changed results more than most variants did.** Only rows of one table are comparable.

## What lists cost point requests

Half, three windows each. The second column is a fixed limit on the stored bytes of pages.

| Variant | MB/s | Cores of 8 | A replica's answer, ms | Read p50; p99 | Write p50; p99 |
|---|---|---|---|---|---|
| Fixed rate | 13 | 5.6 | 1.1 | 6; 21 | 9; 36 |
| | 80 | 6.2 | 1.3 | 7; 22 | 11; 30 |
| | 138 | 6.5 | 1.9 | 8; 28 | 15; 41 |
| | 193 | 7.0 | 3.3 | 11; 35 | 21; 50 |
| Scans on threads with `SCHED_IDLE` | 137 | 6.8 | 1.7 | 8; 23 | 14; 34 |
| | 193 | 7.0 | 2.2 | 9; 33 | 16; 47 |
| All threads with slices of 0.5 ms | 136 | 6.5 | 1.9 | 8; 27 | 15; 38 |

In another run, the bulk window alone passed 332 MB/s at 7.5 cores, with a read p99 of 48. A fixed window of 0.5 MiB still passed 274, so **no window protects CPUs behind a short round trip.**

| Controller, half, four windows each | MB/s | Read p50; p99 | Write p50; p99 |
|---|---|---|---|
| No lists | 19 | 7; 18 | 11; 31 |
| A fixed rate | 233 | 14; 50 | 30; 80 |
| `DelayLimit` sets a rate every 100 ms, and tolerates 1 ms | 213 | 9; 36 | 19; 62 |
| **A low rate while the last four reads exceed their baseline by 0.5 ms** | 246 | 11; 33 | 23; 58 |
| The same, by 1.5 ms | 264 | 16; 48 | 32; 85 |

At full size on a contended host, seven such variants passed 200 to 410 MB/s, and all had a read p50 of 17 to 23 ms. **That run shows no gain in latency for any of them.**

## Decision

1. **A gateway requests about 100 MiB/s while its recent reads take twice their baseline,** and at least 1 ms more. Lists with priority may use that whole rate, and the others then get a further quarter of it.
   The queue thus moves from the kernel to the bulk window, which knows the priorities. Without delayed reads, nothing is paced.
2. **Within a second of a backlog, a long list starts only while fewer than 8 others are under way,** or 12 with priority. Every gateway sees some pages of every list, so it counts them all. The old rule started lists whenever
   one gateway had no backlog. But the pages of all lists collect at the slowest gateway, so the others started 310 lists in the first 10 s. The bypass for lists with priority is gone: it admitted whichever came first.

The paced rate is a trade. The storm moves 28 GB, so the SLO's 270 MB/s, extrapolated from the first table, would take over 100 s. Finishing has precedence.

Single storms at full size, in their order, two and three on one cluster. The history was already [in memory](change-history.md). The paced runs had a threshold of 0.6 ms, and all but the first had no lengthened tick.

| Pacing | Start rule | Withheld from all 32 cores | Lists of whole types: half; last, s | Last watch, s | Read p50; p99 | Write p50; p99 |
|---|---|---|---|---|---|---|
| No | Old | 3.1 | 58; 96 | 125 | 23; 130 | 60; 230 |
| Yes | Old | 1.7 | 30; 58 | 70 | 14; 76 | 37; 130 |
| Yes | New | 2.5 | 26; 70 | 81 | 15; 79 | 37; 140 |
| No | New | 3.4 | 21; 86 | 109 | 26; 140 | 61; 210 |
| Yes, with `SCHED_IDLE` | New | 2.7 | 39; 100 | 138 | 17; 110 | 49; 400 |

The disk filled during the last run, which refused 12,859 writes. The unpaced runs lost more cores to the host, so the pacing's gain is probably below the table's.
The start rule **did not shorten the storm.** It cut the replayed events from 3.1M to 1.7M, and the median delay from a write to its watcher from 3,000 to 69 ms. Its remainder is the limit of 45 s for a first page:
the lists that have not started by then start together, and share the rest of the storm.

## What failed

| Attempt | Result |
|---|---|
| `SCHED_IDLE` for scans | The best latency for a given rate at half size, and the slowest storm at full size. An unprivileged process cannot raise such a thread again, and a collection waits for it. |
| `SCHED_BATCH` with nice 19 for scans; slices of 0.2 to 0.5 ms for all threads | No lower latency, and a fifth more context switches |
| No lengthened tick | No change |
| Workers that stay borrowed, or paced, during transfers | No change |
| A window that is also a rate, always | It would limit a lone list on an idle cluster. Paced calls also made the window look minimal, so the baseline rose to the delay that they caused. |

## CPUs idle beside waiting threads

A trace of 0.7 s at full size had, on average, 3.0 idle CPUs and 21 threads in the run queues of the other 13. CPUs became idle 17,000 times a second, for 0.18 ms on average. The kernel (7.3) did not move threads to them in that time.
Runs of over 1 ms took 64% of the CPU time. So this VM cannot use more than about 14 of its 16 cores, and latency rises steeply from 12.5.
