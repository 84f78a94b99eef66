# Where a request waits at the reference load, and where the cores go

## Problem

At 150,000 reads/s and 25,000 writes/s on 16 cores, v0.5.0 takes 11 to 12 cores, and a read 7 to 10 ms at the median. The targets are 8 cores, 4 ms, and a p99 of 12 ms.
**They are missed.** Unless noted, figures are from `scripts/measure_load.py steady --objects 2000000` on a 32-core AMD EPYC VM, directly after the fill, with every answer checked.
Its host withheld 0.4 to 2.7 cores. Variants were switched in the running nodes every 3 or 4 s.

## Where a read waits

The kernel's run queues hold 8 to 14 threads on average (`/proc/PID/task/*/schedstat`), against 12 that run. Only 3 to 4 cores are idle, in gaps of under a tick. A context
switch therefore waits 0.15 to 0.4 ms, and a woken gRPC worker started after 0.8 ms. On idle CPUs of the same kind of VM, a wake-up takes 0.05 ms.

| Step of a read, in the quietest windows | Mean, ms |
|---|---|
| Waiting for the tick, by calculation | 2.0 |
| The tick's timer is late | 0.6 |
| All workers have read their sockets | 2.1 |
| The replica and the coordinators have answered | 2.1 |
| The client's p50 | 6.8 |

Latency follows the storage nodes' background work. In windows where they took 4.1 cores, read p99 was 13 ms. With 4.5 to 5.2 cores it was 22 to 54.

## Roofline

From a profile of all 16 CPUs, in seconds without a flush. The least cost is the measured one for system calls and compression, and [the engine's roofline](roofline.md#storage-at-12m-objects) for the rest.

| Work | Measured cores | Least |
|---|---|---|
| Client sockets: writes, reads and epoll. Loopback charges the client's TCP input and wake-up to the writer. | 2.2 to 2.7 | 2.2 |
| Decompression, compression and checksums in gateways | 0.8 | 0.7 |
| Peer sockets of all roles | 0.9 | 0.6 |
| Calls and events in gateways, allocation included | 2.4 | 0.8 |
| Scheduler and timers of all roles | 1.1 | 0.5 |
| Storage loops, apply and log | 2.3 | 1.3 |
| Flushes, compactions and scrub: the mean of the run, less the profile | 1.2 | 0.6 |
| **Sum** | **about 11** | **6.7** |

Half of a gateway's time is in the kernel. No function of kshard but decompression exceeds 0.2 cores, so 8 cores need a saving in nearly every row. The 4,800 connections
have little more than one call each in a tick, so the first row does not shrink with batching.

## Changes

| Change | Its own effect |
|---|---|
| A comparison of replicas reads a snapshot in steps. While its records came from the write buffers, each step made Pebble skip all newer keys again. The steps now remember that gap. | 2.4 cores in a profile 12 s after the fill, and under 0.1 in one at 7 s. The test reads under 2,000 blocks instead of 43,000. Copies of a database take the same path. |
| The generator built its corpus in the first response, for 55 ms | Read p99 of the first second: 95 and 120 ms before, 46 after |
| A received frame is copied only if its message aliases it | A gateway allocates 1,116 MB instead of 1,744 in 20 s at 0.15 of the rates. Its CPU time did not change measurably. |
| A busy loop wakes for its events, at most 16 times a tick, instead of polling 8 times. Its thread waits in `ppoll` and keeps its processor, and finished disk work runs the loop itself. | On 3 CPUs at 45,000 reads/s and 1,500 writes/s, interleaved: read p50 3.4 to 3.0 ms, write p50 6.6 to 4.7, cores 1.21 to 1.24. At the reference load, a commit took 5.4 to 6.1 ms against 5.5 to 8.0, and **the effect on clients and cores is within the noise**. |

## Built and not kept

A run that switched the last change and these two in random order **is void**: the host withheld 12 cores, and 1.9M requests failed. It had no violation.

| Patch in `experiments/` | Evidence |
|---|---|
| `fewer-woken-workers.patch`, in 57b8de12 and [since replaced](worker-dispatch.md): wake one gRPC worker for each 0.3 cores of work, and let it serve the parked ones | An earlier form saved 0.2 to 0.5 gateway cores, but had a read p50 of 9.5 and 11.4 ms against 6.8 and 8.3, in a fixed order |
| `paced-drain.patch`, in 57b8de12: apply [the duty cycle](background-pacing.md) to the drain of a write buffer, which takes a core for about 130 ms on all replicas at once | Unmeasured |

With both and the last change, on 3 CPUs, three alternating runs of 3 s had 2,700 to 3,900 sequential reads/s against 2,300 to 3,100, 97,000 to 107,000 with 512 readers against
75,000 to 83,000, and 22,000 to 27,000 writes/s against 22,000 to 31,000.

## What failed

These ran in a fixed order, which confounds them with the period of the flushes. None showed a gain that justified a randomized run.

| Attempt | Result |
|---|---|
| The loop reads all client sockets itself | The loop becomes the bottleneck: read p50 12.1 ms against 9.5 |
| Ticks of 2 ms, on all nodes or on gateways only | No shorter reads in five of six variants, because each step waits for a CPU. Coordinators take 0.9 to 1.0 cores instead of 0.55. |
| Each gateway ticks in its own phase; scheduler slices of 0.3 ms; 16 polls a tick | Within the noise |
| `GOMAXPROCS=4` | A third less waiting in the gateways' run queues, and read p50 8.7 against 10.4. It would also cap lists and catch-up. |

I expected the tick and the polls to explain the median, since they do on idle CPUs. They explain about 3 ms of it.

## Cost of the features since v0.5.0

The default indexes take 0.15 cores over all replicas, half of it to decompress the old and the new pod. Hints and bounds for watches do not appear in the profile.
`BenchmarkDelivery` takes 5 to 25% longer by the medians of three runs on a busy machine. That is under 0.2 µs a delivery, or 0.03 cores.

## Not tried

Starting the flushes of a shard's replicas at different times. Recycling the values of reads and edge-triggered epoll were [measured later](worker-dispatch.md#built-and-not-kept).

## Beside v0.5.0

`scripts/measure_load.py steady --duration 30` with 4M objects and the generator of 58e72b56, in the order of the rows. No run had a failed request or a violation.

| Build | Cores | Gateways; storage nodes | Withheld by the host | Read p50 / p99 | Write | Watcher |
|---|---|---|---|---|---|---|
| b99bb6da | 11.2 | 7.1; 4.5 | 0.2 | 7.1 / 22.5 | 16.0 / 48.5 | 16.4 / **50.3** |
| 58e72b56 | 11.4 | 7.1; 4.7 | 0.0 | 5.4 / 14.5 | 10.4 / 23.9 | 10.8 / 24.9 |
| b99bb6da | 11.1 | 7.0; 4.3 | 0.0 | 6.2 / 14.6 | 13.2 / 29.2 | 13.5 / 30.5 |
| 58e72b56 | 12.1 | 7.2; 5.0 | 0.1 | 5.8 / 19.0 | 10.9 / 29.5 | 11.3 / 31.5 |
| b99bb6da | 11.5 | 7.3; 4.6 | 0.1 | 6.9 / 19.9 | 14.7 / 31.9 | 15.2 / 34.6 |
| 58e72b56 | 12.2 | 7.3; 5.0 | 0.1 | 8.7 / **210** | 22.2 / **3,255** | 24.4 / **3,506** |

"Cores" is the busy time of the servers' CPUs. The roles' figures come from the processes' own counters, and their sum is 0.6 to 1.0 higher with the coordinators.

**The last run stalled**, [probably behind its flushes](background-pacing.md#the-duty-cycle-does-not-protect-the-log). Its worst seconds were 3 to 6, with a p99 of up to 1,900 ms for reads and 4,000 for writes. Even its median second had 29 and 47.
The generator lagged by at most 41 ms, and the host withheld little CPU. The disk's latency was not recorded, and the nodes' logs were not kept.

## After the pacing of flushes

The same test with the generator of 701f5d83, in the order of the rows. No run had a failed request or a violation.

| Build | Cores | Gateways; storage nodes | Withheld by the host | Read p50 / p99 | Write | Watcher |
|---|---|---|---|---|---|---|
| b99bb6da | 9.8 | 7.0; 4.5 | 0.1 | 6.5 / 16.9 | 14.4 / **56.4** | 14.8 / **60.6** |
| 701f5d83 | 11.0 | 6.2; 4.7 | 0.0 | 5.5 / 13.7 | 10.7 / 26.6 | 11.1 / 28.4 |
| b99bb6da | 9.4 | 7.0; 4.3 | 0.0 | 6.1 / 14.5 | 12.6 / 24.0 | 13.0 / 25.3 |
| 701f5d83 | 12.0 | 6.8; 5.3 | 1.1 | 8.5 / **30.9** | 16.9 / 48.8 | 17.6 / **51.4** |
| b99bb6da | 10.4 | 7.1; 4.6 | 0.7 | 8.2 / **30.1** | 18.2 / **53.0** | 19.0 / **56.6** |
| 701f5d83 | 11.9 | 6.7; 5.3 | 0.2 | 7.0 / **29.8** | 15.0 / **206** | 15.5 / **202** |

The gateways' saving and the storage nodes' loss both show. The two measures of cores disagree for b99bb6da by 2, where they differed by under 1 before; [the first was wrong](#the-measure-of-cores).
**The stalls are not gone.** The first and the last run had theirs in seconds 8 and 9, so both builds probably share [a cause that follows the fill by a fixed time](load-stalls.md).

## The measure of cores

**Every figure of "busy time" above is unreliable.** The kernel samples user and system time at 250 Hz, and kshard's tick is 4 ms, so all samples of a run fall on one phase of it.
A program that worked for 36% of each 4 ms read as 0% in three phases and as 100% in the fourth. Its own counter and the CPU's idle time both gave 35 to 38%.
By those, the last table has about 12.0 cores for b99bb6da and 12.6 for 701f5d83.

`scripts/measure_load.py` now subtracts the idle and the stolen time from the elapsed time. On a quiet host that is 0.1 to 0.4 cores above the sum of the nodes' counters.
When the host withheld 8.5 cores it was 1.9 below, probably because a waking CPU's wait counts as both. The script therefore reports the larger of the two.

## Where the cores go

`perf` at the reference load with 3M objects, on a quiet host, before [storage nodes skipped ticks](storage-cpu.md#every-second-tick). One run of 14 s.

| Gateways | Cores | Storage nodes | Cores |
|---|---|---|---|
| Writes to client sockets | 2.26 | Apply, with commits and indexes | 0.94 |
| Other sends, all receives, and epoll | 0.75 | Loops: reads, rounds, Raft, feeds and decoding | 1.06 |
| Decompression, compression and checksums | 0.81 | Sends and receives | 0.40 |
| Workers: frames, encoding and commands | 1.26 | Drains, flushes, compactions and merges | 0.53 |
| Loops: decoding, replies and events | 1.21 | The log, with its marker | 0.40 |
| Scheduler and waits | 0.51 | Scheduler and waits | 0.52 |
| Collector and the rest | 0.22 | Scans, scrub, collector and the rest | 0.40 |

**8 cores are out of reach with this tick and 4,800 connections.** The first three rows of the gateways take 3.8 cores, against a [roofline](#roofline) of about 3.2.
With the storage nodes' 3.4 and the coordinators' 0.4, that leaves 0.4 cores for work that takes 3.2. A longer tick of the gateways would merge more writes, but read p99 is already above its target.

## Costs elsewhere

b99bb6da and this release, alternately, with `test/compare` on 3 server CPUs of a busy machine. Medians and ranges of three runs of 3 s, or of nine for large values.
The builds precede the skipped ticks, which need 100,000 operations/s. Only the last three rows include [the step of the tick](load-stalls.md#the-first-second).

| Case | b99bb6da | Since |
|---|---|---|
| One client: reads/s | 1,910 (1,521 to 2,595) | 2,050 (1,711 to 2,087) |
| One client: writes/s | 432 (339 to 626) | **359** (359 to 405) |
| Idle read p50; write p50, ms | 1.42; 3.80 | 1.33; 3.95 |
| TLS, 512 clients: reads/s | 55,200 (52,800 to 66,800) | 54,900 (50,300 to 64,000) |
| TLS, 512 clients: writes/s | 15,600 (13,200 to 15,800) | **13,600** (11,500 to 16,400) |
| Values of 1 MiB: reads/s | 871 (768 to 906) | 830 (692 to 1,062) |
| Values of 1 MiB: writes/s | 200 (141 to 213) | **163** (108 to 242) |
| Incompressible values: reads/s | 57,000 (49,300 to 57,700) | 68,000 (62,600 to 70,700) |
| Incompressible values: writes/s | 9,800 (9,700 to 11,300) | 11,300 (9,100 to 11,500) |
| Peak of the largest node under a limit of 512 MiB, one run, MiB | 406 | 368 |

Three medians of writes are 13 to 19% lower. Their ranges overlap, and other programs shared the disk. Seven further pairs of 2 s, with the data in memory and e0772daa,
show no loss of a tenth, but exclude the cost of a sync:

| Writes/s | b99bb6da | e0772daa |
|---|---|---|
| One client | 654 (501 to 910) | 700 (577 to 922) |
| TLS, 512 clients | 17,100 (10,700 to 21,900) | 15,900 (13,600 to 23,900) |
| Values of 1 MiB | 143 (117 to 176) | 170 (85 to 190) |
