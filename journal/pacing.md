# Pace the work under load

[tick.md](tick.md) has replaced these mechanisms.

## Problem

The first whole version used 6.5 of 8 cores at 20,000 operations/s, and only 7.1 at 50,000. Almost all of the cost was
fixed. The profile showed why: a socket write that wakes a sleeping thread cost 25 to 40 µs on these VMs, a round is
about 22 such packets and three fsyncs, and the gateway woke for nearly every request. Batching existed at every hop,
but a batch formed only once a core was saturated.

## What was tried

| Change | Idea |
|---|---|
| Gateway ticks | A busy gRPC worker reads its sockets and writes its responses once per millisecond. Its epoll set is disarmed meanwhile, or each packet would still wake a runtime thread. |
| Rounds 4 ms apart | The interval grows with the square root of the node's request rate, from 1 ms at 1,000/s to 4 ms at 16,000/s. It was linear up to 2 ms. |
| Delayed commit index | An append without entries waits one interval for the next entry, which carries the same news. |
| Fewer threads | `GOMAXPROCS` of 1, 3 and 4 for coordinators, storage nodes and the gateway. |

Each row below removes one change from the full set, which also has the cache and collector changes of
[value-cache.md](value-cache.md). 70,000 operations/s of the reference mix, 300,000 objects, 8 cores of an otherwise idle
VM, 9 s windows directly after the load, three alternating runs. The first run of every variant was disturbed, probably
by the first touch of the VM's memory.

| Variant | Cores | Read p99, ms |
|---|---|---|
| Before all changes | 7.12, 6.79, 6.61 | 1,225, 56, 60 |
| All (kept) | 4.68, 4.87, 5.57 | 252, 13, 23 |
| Without gateway ticks | 6.42, 4.97, 5.24 | 188, 65, 97 |
| Rounds 2 ms apart | 6.20, 4.90, 5.10 | 390, 30, 27 |
| Without the delayed commit index | 5.58, 5.28, 4.68 | 134, 18, 64 |
| All, and fewer threads (not kept) | 5.64, 4.62, 4.74 | 279, 45, 21 |

Together the changes save about 1.9 cores. One by one, their medians are 0.2 to 0.4 cores, which is inside the spread
of the runs: the balancer was still moving spans in these windows. Only the ticks show clearly alone, in the p99.

## Wrong guesses

- *Pacing can wait until a node is near saturation.* The waste is largest at moderate load, where each request gets
  a round to itself.
- *Fewer threads avoid wake-ups.* Within the noise, and on a contended machine a gateway with three fell 8 s behind
  on watches.
- *Huge pages will cut the memory latency.* A pointer chase over 1 GiB went from 588 to 349 ns, but touching fresh
  memory went from 2.6 to 16.6 µs per 4 KiB, which makes each new huge page a stall of 8 ms. Not used.

## The price, and the second version

Pacing began at 1,000 requests/s. Ten writers of one key through kube-apiserver pass that, and paid both waits on each of
three serial requests ([wide-measurements.md](wide-measurements.md)). The second version counts successful writes on every
replica as load, which tells a conflicting closed loop from real traffic, and leaves both unpaced below about 5,000/s. Its
intervals are 2, 4 and 8 ms, on a grid that all nodes share.

Method: a build with switches in shared memory, flipped in random order every 0.9 s under one continuous load, so that
all variants see the same noise. 1M objects, 8 cores. A cell is cores, then read p50 / p99 in ms. Each row undoes one change.
Run 1 is at 110,000 operations/s and the others at 115,000. A fourth run, in which the host took 570 CPU-seconds, had
a p99 of 0.6 to 11 s in every variant.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| All (kept) | 4.89, 9.2 / 15.6 | 5.43, 10.0 / 18.6 | 5.56, 9.2 / 17.8 |
| Rounds not aligned between nodes | 5.39, 10.0 / 18.6 | 5.74, 10.5 / 20.6 | 5.46, 9.1 / 16.9 |
| Rounds 4 ms apart | 5.93, 7.3 / 16.1 | 6.29, 8.7 / 23.3 | 5.87, 7.7 / 16.4 |
| Gateway ticks of 1 ms instead of 2 | 5.71, 9.1 / 19.3 | 5.95, 9.6 / 24.0 | 5.56, 8.0 / 15.5 |
| No write to a peer before the end of a batch | 5.53, 11.0 / 20.4 | 6.04, 12.0 / 63.4 | 5.68, 10.2 / 22.3 |
| [Confirmation](leadership-confirmation.md) by the followers | 5.41, 10.5 / 19.9 | 6.06, 12.1 / 34.1 | 5.39, 9.7 / 17.8 |
| Discard steps in packets and syncs of their own | | 5.92, 10.7 / 22.5 | 5.67, 9.6 / 19.5 |
| Added: followers apply every 40 ms, lists go to leaders (not kept) | 4.92, 9.6 / 16.6 | 5.57, 10.5 / 35.4 | 5.53, 9.4 / 19.0 |

Whether a window contains a flush moves its cores by about 0.4, so few rows are clear. Rounds 8 ms apart save 0.3 to 1.0
cores, and writing large batches in parts saves 1 to 2 ms at p50. Alignment wins two runs of three. The large gain in the
tail came from [background-pacing.md](background-pacing.md) instead.

At lower rates, one run each:

| Operations/s | Kept | Alternatives |
|---|---|---|
| 9,000 | 2 ms rounds, 1 ms ticks: 2.84, 3.5 / 6.1 | Unpaced rounds: 3.99, 2.4 / 4.5. No ticks: 4.66, 2.2 / 5.5 |
| 30,000 | 4 ms rounds: 3.00, 4.9 / 8.7 | 2 ms: 4.13, 3.5 / 6.5 |
| 70,000 | 4 ms rounds: 4.52, 6.4 / 11.3 | 8 ms: 3.51, 8.8 / 14.6 |

The 8 ms step first began at a lower load. On separate machines that added 3 ms to read p50, in a run whose p99 missed the SLO by
1.2 ms ([scale-latency.md](scale-latency.md)), so it now begins only where one machine needs the cores.

Pending calls also moved from a map and a timer heap into slots with one timer. A call in full batches went from 1,075, 948
and 1,119 CPU-ns to 810, 779 and 671.

## Overload

At twice its capacity the first version served a third of it. Requests waited longer than the 500 ms reply timeout, so
gateways sent copies into the same queues. The timeout is now at least four times the last reply's latency.
