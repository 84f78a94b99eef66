# Which threads run the gRPC workers

## Problem

At the reference load the gateways took 7.0 to 7.2 cores, against a [roofline](gateway-cpu.md#roofline) of about 4. Each batch of the loop woke every worker that had a
response, and each worker woke the loop with its requests and acknowledgements. **The change saves 4% on a saturated machine and 7 to 15% on one with spare CPU, so
the roofline and the targets of 8 cores and a read p50 of 4 ms are missed.**

## Method

The same code took 1.0 to 1.9 cores for one gateway's load, depending on the host. Three methods reduce that noise. Every answer was checked, with 200,000 objects.

| Method | Limit |
|---|---|
| *Interleaved*: all gateways switch between variants each second, in random order. Figures are medians over a variant's seconds. "Before" is a switch that wakes every worker. | About 3% for CPU and 0.3 ms for p50, with 12 s a variant |
| *Side by side*: gateways of one cluster run different builds, each with its own generator, and then swap | 1 to 4% for CPU. **Useless for latency**: the kernel favors the build with more threads, so the new one seemed 0.3 to 3.4 ms slower. |
| A function's share of a `perf` profile, taken side by side | About 0.3% of a gateway |

*Half* is two gateways at half the rates, with 8 cores for all servers, on a VM whose other cores were partly used. *Full* is four gateways at the reference rates on 16 cores,
with the generator on the other 16 of a separate VM.

## Where a gateway's time went

Half, under `perf`, which inflates context switches. Thousandths of a core, for 44,000 calls and 34,000 deliveries a second.

| Work | Before | Can it shrink? |
|---|---|---|
| Writes to client sockets | 440 | Hardly. Of 37,000 a second, at most 10,000 carry events. Two thirds of the time is the client's TCP input and wake-up. |
| Reads of client sockets, and epoll | 120 | 28,000 reads a second, and 33 of the time are bare ACKs. See below. |
| Go's scheduler, and waking the loop | 280 | Yes: 9,000 context switches a second, at about 25 µs |
| Decompression, checksums and compression | 135 | By a sixth |
| Allocation: 139 MB and 224,000 objects a second | 67 | Not measurably |
| Peer sockets | 57 | Only with a longer tick |
| Calls and events | 440 | No function exceeds 30 |

## Decision

A worker is state, and need not be a thread. While it is parked between ticks, the loop's thread and one helper goroutine for each 0.5 ms of estimated work
borrow it (`grpcserver/dispatch.go`). That happens after the batch's messages to peers have left. The requests of a tick and the acknowledgements of events wait for the
loop's next batch, instead of waking it. Context switches fell to 3,500 to 4,800 a second. These parts were not measured separately.

Interleaved. Each cell is before, then after. Rows with an asterisk precede `maxStepDuration` and `maxLowUtilization`.

| Load | Gateway cores | Read p50 | Read p99 | Write p99 |
|---|---|---|---|---|
| Half* | 3.08, 2.72 | 5.3, 5.0 | 12.8, 9.8 | 21.9, 18.5 |
| Half* | 3.01, 2.79 | 5.5, 5.4 | 16.3, 12.8 | 24.9, 20.0 |
| Half | 2.97, 2.51 | 4.8, 4.8 | 11.2, 11.0 | 18.6, 17.5 |
| Half, mutual TLS, 32 s a variant | 3.20, 2.94 | 5.5, 5.4 | 14.0, 11.7 | 22.3, 18.7 |
| Half, mutual TLS, 8 s a variant | 3.33, 3.30 | 5.5, **6.3** | 15.5, **21.6** | 24.2, **29.0** |
| Full*, with 1 core withheld by the host | 7.41, 7.08 | 8.8, 7.7 | 31.5, 22.2 | 48.9, 33.6 |
| Full* | 7.48, 7.19 | 6.4, 6.7 | 17.9, 15.8 | 26.7, 26.1 |
| Full*, with repeated lists of all pods | 7.80, 7.76 | 7.8, 7.7 | 23.2, 21.9 | 35.6, 33.3 |
| Full*, mutual TLS, which saturated the 16 cores | 7.85, 7.84 | 21.5, 19.6 | 68, 73 | 94, 96 |

Side by side, the two builds had a ratio of 0.82 (half) and 0.88 to 0.95 (full). A saturated machine gains least, because its delays already make the batches larger.

### Costs elsewhere

One gateway and a closed loop, interleaved, 5 to 7 s a variant. Thousands of operations a second, before and after.

| Clients | Rate | Gateway cores |
|---|---|---|
| 64 readers* | 28.6, 29.8 | 1.18, 0.95 |
| 512 readers*; again with the final rules | 90.5, 86.4; 127, 126 | 1.71, 1.58; 1.69, 1.34 |
| 4,096 readers* | 336, 314 | 4.55, 4.27 |
| 512 writers* | 43.7, 41.0 | 1.44, 1.18 |
| 256 readers of 25 KB* | 44.7, 44.4 | 1.97, 1.84 |
| 64 readers of 100 KB*; with `maxStepDuration` | 17.2, **15.4**; 23.3, 23.7 | 2.58, 2.12; 2.67, 2.65 |

A sequential client makes no ticks. On 2 CPUs, three alternating runs had 2,158, 2,181 and 2,760 reads/s before, and 3,035, 2,116 and 2,649 after. Writes had 438, 396 and 479, and
473, 379 and 537.

### Other rules

| Variant | Result |
|---|---|
| The loop's thread leaves work above 0.3 ms to the helpers | It loses under 5% in all closed loops, but saves only 0 to 10% (half) and 2% (full) at the reference load, with a higher read p99 in all four runs. Built in the parent of f447aec0. |
| One helper for each 1 ms | 3 to 7% less CPU, for 0.3 to 1.5 ms more read p50 |
| One helper for each 0.25 ms | 6% more CPU, and no shorter reads |
| No helpers | A tenth less CPU, and 1.8 ms more read p50 |
| Helpers wait on a futex and keep their processors | Within 2%. The runtime preempts such a goroutine every 10 to 20 ms, which costs what its wake-ups save. |
| The loop yields after it wakes a helper; it wakes at most 8 times a tick; each gateway has its own phase | Within the noise |
| Gateways tick every 3 ms | Read p50 0.4 ms lower, write p50 1.5 ms higher, and 5% more CPU in all roles |

## TLS

`crypto/tls` took 14% of a gateway, and the cipher only 7%. Much of the rest was cache misses on each connection's keys, configuration and input buffer. Those are private, so
99eb07b8 found them by field name, only to prefetch them. TLS and prefetches took 14.5 and 15.0% of the profile without that, and 12.6 to 13.3% with it, in another run.
The gateway's total cannot resolve that gain, and it depends on private fields, so it was reverted. Skipping the `Read` that finds no further record saved about 0.7% more, but needs a second parser of records to be exact.

## Built and not kept

| Attempt | Result |
|---|---|
| Recycle the values of reads (`experiments/recycled-read-values.patch`) | 1.497 cores against 1.485 without it. I expected 2%. Probably the miss on new memory becomes one on memory that another core has read. |
| A Snappy decoder without branches on the kind of an element (`experiments/branchless-snappy.patch`; it requires AVX2) | 0.65 µs instead of 0.86 for 3 KB, and 1.1% of a gateway. It takes twice as long for 400 bytes, and its form in Go gained nothing. That does not pay for assembly on the path of every value. |
| Edge-triggered epoll | 0.45% of a gateway. Data that arrives with a FIN would need a case of its own. |
| `TCP_QUICKACK` off before each read | The ACKs remain, and the call costs 0.8%. |
| Encode 64 KiB of responses, and then write them all; prefetch the next ready connection | Within 2%, in both directions |
| Profile-guided optimization, from a gateway, two storage nodes and a coordinator on separate machines | Four comparisons (full) took 0 to 1.5% more CPU, and two (half, TLS) 2 and 5% less. A build takes 3 CPU-minutes, so no profile is committed. |

## What is left

Sockets take about half of a gateway, and their cost follows the number of connections. Holding an event for the next response on its connection might save 3%,
for about 2 ms of watcher latency. It was not built.
