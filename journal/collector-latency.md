# Why a garbage collection delayed reads

## Problem

At the reference load, read p99 was 29 ms against an SLO of 25. With the gateways' collector suspended it was 21 to 24, yet one run with 1 GiB of garbage
between collections instead of 256 MiB had 32 ([tick.md](tick.md)).

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The loop's thread keeps its processor while it sleeps, so the goroutines that it wakes must be stolen. Idle mark workers occupy all other processors, and steal nothing. | In an execution trace, p99 of the wait for a processor was 4.8 ms during marking and 0.5 ms otherwise. The gRPC workers waited up to 16 ms. | The thread yields if a goroutine is runnable and no processor is idle. |
| A gateway collected every 2 s, for 20 ms or more: over 1% of the time. | 3.4 KB allocated for each request | Up to 1 GiB of garbage. An event's encoding, a quarter of those bytes, is recycled after its last delivery. |
| The first write to a huge page took 5 to 10 ms, because the host supplies memory on demand. The heap reaches new or released pages at the top of a cycle, just before the collection. | Turns of a worker that took 14 to 27 ms had 1 to 3 page faults and up to 20 ms of CPU time. Without huge pages they were rare. | A goroutine faults in the next 2 s of heap growth. |

## Each change

One machine, 8 server cores, 1M objects, 120,000 operations/s for 28 s, with stall logging. All variants recycle encodings. The rows ran in this order, and the first two again at the end.

| Variant | Read p99, ms | Write p99 | Cores |
|---|---|---|---|
| All changes | 23.3 (the first run on a new VM); 14.9 | 30.3; 22.8 | 5.02; 5.18 |
| 256 MiB, no yield, no prefaulting | 17.0; 16.0 | 24.4; 23.5 | 5.23; 5.13 |
| All but huge pages | 13.4 | 21.2 | 5.00 |
| All but the yield | 13.2 | 20.8 | 4.93 |
| All but prefaulting | 13.1 | 21.0 | 4.89 |

- **1 GiB** gives the gain in that table, about 3 ms. The gateway collects every 3.5 s instead of every 0.8 s.
- **The yield** gained nothing there, probably because a gateway that busy rarely sleeps. In a program that only polls, wakes a goroutine every 4 ms and collects continuously, three alternating
  runs had a median wait of 4.0 to 4.5 ms without it and 0.02 ms with it, and a p99 of 19 and of 0.6 to 3.5 ms. It was not measured alone on separate machines.
- **Prefaulting** gains nothing on memory that the host already backs, and **its gain elsewhere is weakly shown**. The first run on a new VM had page-fault stalls in six cycles and a read p99 of 42 ms without it
  (2M objects, 110,000/s), and in two cycles with it. It cannot keep up with a heap that grows by 330 MB/s. A gateway of the reference load allocates about 90 MB/s.
- **Recycling** lowered the gateway's allocations from 3.4 KB per operation (at 40,000/s) to 2.6 KB (at 120,000/s). It was not timed alone; the profile bounds it at 2% of a gateway.

Wrong methods: I first compared huge pages on a new VM with small pages on the same VM afterwards, which confounds them with the host's supply. Four variants at once on 32 cores measured only the host, which withheld up to 5 cores.

## CPU and its roofline

At 40,000 operations/s, half of the CPU time is in the kernel: sending 18%, context switches 11% (inflated by the profiler), receiving and epoll 7%, fdatasync 4% and page faults 4%.
Copying is 2.7%, decompression 1.3% and checksums 2.5%, and no other function of kshard exceeds 1.1%. With these batches the kernel alone therefore needs 1.5 of today's 3.0 cores. Two cores
would need a longer [tick](tick.md), as would 30,000 packets at the reference load, and read p99 has no margin for it. A read waits for one tick and three polls; none was removed.

| Not built | Its share of the profile |
|---|---|
| Recycle the receive buffers, 37% of a gateway's allocated bytes | About 2% of a gateway, and read values would need two more copies |
| Apply on the loop, without a hand-off | The scheduler is about 10% of a storage node, but an apply may block on the disk |
| Direct I/O for the log; a rarer rename of the disk marker | Writes and syncs are 10%, and the rename 4%. Both belong to the safety argument. |
| Profile-guided optimization | A build takes 5.8 CPU-minutes, for [under 1%](gateway-cpu.md) |

## Sustained runs

[earlier-figures.md](earlier-figures.md#sustained-rate) has the runs of d3caad1. The run at 130,000/s used c3299af. Its stalls of 60 to 320 ms were most frequent in the first 90 s; that the host's supply of memory
caused them is a guess. The run at 200,000/s had neither prefaulting nor recycling, and followed 35 s each at 100,000, 140,000 and 170,000, with a read p99 of 32, 66 and 45 ms.

**The comparison with v0.3.0 failed**, because the host withheld about 4 cores for a quarter of an hour. v0.3.0's run at 120,000/s did not finish within 10 minutes. At 40,000/s, d3caad1 took 2.76, 2.81 and 2.79 cores
and v0.3.0 4.53, 4.28 and 4.89. Five of those six runs had a generator lag of 13 to 470 ms, so their latencies, and those of a sequential client, mean nothing, and the stalls enlarged the batches.
