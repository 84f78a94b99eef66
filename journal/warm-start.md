# Load the cache by a scan after a start

## Problem

After a restart of all nodes with empty page caches, the full reference load overloaded v0.3.0 for 20 s, and its watches for over 40. The target is the SLO within 10 s.

## Roofline

A storage machine has 7 to 9.6 GB of entries in 10 to 12 GB of files. Measured on two of them, with a file of 1.6 GB:

| Read | MB/s | CPU-seconds |
|---|---|---|
| 8 KiB at a time, as Pebble does | 84 to 130 | |
| `POSIX_FADV_WILLNEED` of 1 MiB, in random order | 1,550 to 1,580 | 1.35 to 1.52 |
| The kernel's sequential readahead | 860 to 920 | 0.12 |
| A fault in a mapping with `MADV_HUGEPAGE`, which reads one folio of 2 MiB | 9,700 to 11,300 | 0.05 to 0.06 |

The last row reused memory that the host had already backed. A starting node reaches about 3 GB/s, so its files take 3.5 s. A row costs 4 to 5 µs, a third of it page faults,
which is 4 s on seven cores. The two hardly overlap, because each block of keys has its values in most files.

## Steps

Separate machines with 12M objects. The nodes start 2 s before the load. Each row is one run, and none had a violation.

| Build | All nodes warm after | p99 back at its usual level after |
|---|---|---|
| A scan of the blocks, the busiest first | Over 30 s | Over 45 s |
| Reads of 2 MiB; at most 16 jobs for misses; values bypass the block cache | 23 s | 28 s |
| 16 tables for each store; 3 jobs for misses while cold | 14 s | 16 s |
| 16 steps in a job, on 7 cores; a stop cancels its compactions | 10 s | 12 s |
| `GOGC=40` on four of the six nodes | 11 s | 11 s |
| Fewer collections during a load, on other machines | Not recorded | 14 s |

**The target is missed by 1 to 4 s,** and the last row does not confirm its change. The usual level was itself above the SLO for reads in these runs: about 30 ms, with or without a restart.

- The first version was worse than none. Unbounded point reads took all 15,000 operations a second of the disk, and the scan got 40 MB/s on some machines.
- The second left half of the cores idle. Loaders, misses and the event loop shared the mutex of the largest store, and the rate fell to a third once only that store was left.
- Bypassing the block cache took a row from 5.7 to 4.2 µs. Pebble has no option for it, so `engine.ValueBatch` takes three fields of an iterator's fetcher by reflection.
- A load caused 40 garbage collections. In one run, four nodes with `GOGC=40` were warm after 5 to 9 s, and the two others after 9 and 11 s. The heap may now grow by what it has gained in the last 2 s.
- In the third run a stop took up to 8.3 s, so two nodes started late. In the fourth it took at most 5.

Not built: faulting in the heap while the disk is busy, which could save up to 1.5 s. The Go runtime returns untouched free memory at its own pace.

## Rolling restart

The second build restarted all coordinators and storage nodes under the load, before gateways and the controller avoided cold nodes. p99 over the two minutes was 28 / 52 / 61 ms, with no
failed request. Of 60 intervals of 2 s, three exceeded twice the SLO for reads (at most 71 ms), two for writes (110 ms) and three for watches (140 ms).

## A regression

On 454165e, after 455 s of load, three nodes were warm after 15 to 20 s and the others after 25 to 30 s. The run ended before that, with 379,000 refused reads and 4,800 failed writes.
Each node loaded its first 5 GB quickly, and the slower ones then 220 MB/s with half of their cores idle, which is one huge page every 9 ms.

The suspect is the [background faulting of the heap](collector-latency.md). It holds the address space's lock for each page, and each mapping of a file's huge page
needs that lock exclusively. On an overloaded machine, a load of 3 GB took 5.5, 7.6, 11.4, 7.6 and 8.7 s with it, and 4.7, 6.1, 7.0, 7.1 and 7.2 s without, alternately.
That does not show that it explains the whole difference.
A storage node now starts that faulting only when its replicas are warm. This was not measured at full size.

## Leaders first (not kept)

One warm replica can serve all reads of a shard, so each node loaded the shards that it leads first. A second variant also let a cold follower refuse its misses beyond 48, which directs
the reads to the leader. Three storage nodes, 6 shards and the generator shared 3 CPUs, with 2.4M objects of 64 bytes, empty page caches and 21,000 operations/s. No request failed.

| Build | p99 back at its usual level after | Slowest read |
|---|---|---|
| Replicas take turns | 7 s | 6.0 s |
| Leaders first, with refusals | 9 s, 7 s | 8.5 s, 6.4 s |

In the last run one node had won the elections of the three largest shards, so its order hardly changed. Two shards hold 85% of the keys, so no order of whole shards can gain more than a factor of 2.
The slowest reads waited for the whole load in every build.

Leads, none of them built:

- Let each replica of a shard begin at its own third of the keys, and let gateways route by that while all are cold. That divides the wait by 3 whoever leads, but the reply must name the loaded span.
- A store knows a key to be absent only when its whole load has ended. It could know that for each loaded block.
- A queued miss waits for one of three jobs even after the load has reached its key.


## Followers wait for their leader

`scripts/measure_load.py cold-start` on an otherwise idle 32-core VM: 4M objects of 3 KB, the reference rates, and six storage nodes that share 16 cores and one disk.
Times count from the start of the nodes, and the load begins at 2 s. Every failure was a request that the generator dropped beyond 200,000 in flight. No run had a violation.

**Roofline.** The nodes read 18.5 GB, of which 3.3 are Raft logs, and the disk gave 3.7 GB/s. That is 5 s before any backlog drains. A row costs 2.5 µs, or 30 core-seconds in all,
and the load leaves 5 cores. The disk serves 52,000 small reads a second, so it cannot answer the misses either. No tuning reaches 5 s while all replicas load at once.

Leaders and logs are 8.5 GB. A cold leader therefore notifies its followers, which suspend their loads and refuse scans. Afterwards they load with one job, and refuse reads that miss.

| Build | Failed requests | Last failure, s | Write p99 from 5 s on, ms | Within the SLO after, s |
|---|---|---|---|---|
| All replicas at once | 533,000 | 8 | 2,400 | 10 |
| Followers wait, then one job | 140,000 | 6 | 500 | 13 |
| The same with four jobs under `SCHED_IDLE` (not kept) | 42,000 | 5 | 290 | Over 15 |
| They also refuse scans while they wait (kept) | 162,000; 9,000 | 9; 5 | 2,700; 530 | Over 15; 11 |
| That build without the notice, alternately | 288,000; 396,000 | 7; 8 | 1,800; 2,400 | 10; over 15 |

The host withheld 228 CPU-seconds during the fill and the first pair of the last two rows, and 107 during the second pair and a move.

**Fewer requests fail, but the SLO returns no sooner, and the target of 5 s is missed.** Read p99 from 5 s on was 4 s or more in every run, because the backlog drains while followers load.

- The first guess was warm leaders at 2.6 s. They took over 4, probably because the followers' scans and applies still read huge pages. Hence the refusal of scans, whose own gain is within the noise.
- A cold follower is not free: its lookups and feeds miss. With idle threads the loads took 14 s, and 15 cores were busy throughout.
- The gain needs a shared disk, or nodes that lead only a part of their bytes. On separate machines with two large shards, expect none. That was not measured.
- A follower of a warm leader now uses a quarter of the jobs, because one returning node broke the SLO for 3 to 4 s. Neither that gain nor the longer rolling restart was measured.
- Each replica's own third of the keys was not built: the leader would still miss on two thirds of the writes, and each miss reads a huge page.
- Not built: reading only the metadata of sealed log segments, which would save up to 0.8 s.

## Applies, slow nodes and opens

One run of the same scenario, with all of the following but the last, and with the [pace of a return](node-return.md). The host withheld no CPU.

| Seconds from the start | |
|---|---|
| 0.9 | The nodes have read their logs |
| 1.0, 1.1, 1.2, 1.4, 1.9, 4.4 | They have opened their databases. The one of 1.9 s was a leader. |
| 4.3, 5.8 | The two leading nodes are warm. Only 6 to 8 cores were busy from 2 to 4 s, so they waited for the disk. |
| 6 | The last of 34,000 failures |
| 9 | The SLO holds, after 11 s or more before |
| 10.7 to 12.3 | The followers are warm |

**The target of 5 s is still missed.** By the time that the leaders are warm, the backlog is 3.8 s of requests, and it takes 3 s to drain.

| Change | Evidence | Its own gain |
|---|---|---|
| Followers apply nothing while their leader is cold, and the notice starts with the election | Each cold apply reads a huge page | Not timed alone |
| A cold node's latencies are not compared with its peers' | On 3 CPUs, two cold leaders counted as slow beside their idle followers. One lost its leaderships 0.2 s after it was warm, to cold nodes. | Only a simulated test |
| A node opens eight databases at once | The opens above | Six replicas, beside 14 readers of 2 MiB: 3.6, 4.4 and 3.7 s to 1.2, 1.7 and 2.2. On an idle disk, 0.15 to 0.11. Not run at full size. |

Reading the log in parallel, with `POSIX_FADV_WILLNEED` or with `O_DIRECT` gained nothing: 530 MB took 0.37 to 0.58 s in every way. Only an index for each sealed segment would shorten that.
