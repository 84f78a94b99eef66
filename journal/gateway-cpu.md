# CPU per request in the gateway

## Problem

At the reference load, the five gateways of v0.3.0 took 9.3 of 22 cores: 53 µs and 11 allocations for each of 175,000 requests a second, watch
deliveries included. The goal was 5 cores. **It was missed: they take 6.6 to 7.3.**

Unless noted, each figure is one run of 25 to 40 s on separate machines, with 1M objects, 4,800 client connections, no TLS and every answer checked.
Each gateway shares an 8-core VM with its generator. The hosts are shared, and the same code took 6.6 cores in one run and 7.2 ten minutes later,
so only consecutive runs are compared, and a gain counts only if the profile shows it in the changed functions.

## Roofline

The instructions of a request are cheap. It is bound by cache misses, which cost about 0.5 µs each on these VMs, or 0.08 cores for one miss per request.
A worker and the loop alternate on a call's memory, and the kernel's work between two steps evicts the rest.

| Work | Per second | Least cost | Roofline, cores | v0.3.0 | Now |
|---|---|---|---|---|---|
| Client socket writes | 105,000, one for each read; 138,000 measured | 13 µs | 1.4 | 1.8 | 1.75 |
| Client socket reads, and epoll | 105,000 | 4 µs | 0.4 | 1.0 | 0.6 |
| Decompression, compression and checksums | 700 MB and 75 MB | 2.2 and 0.6 GB/s, as measured | 0.5 | 0.6 | 0.6 |
| Peer sockets | 280 MB | As measured | 0.3 | 0.6 | 0.3 |
| Scheduler | Two wake-ups for each thread and tick | 17 µs | 0.2 | 0.85 | 0.6 |
| Calls, events, allocation and collection | 175,000 calls, 125,000 deliveries | 8 and 2 misses in sequence | 0.8 | 4.1 | 2.65 |
| **Sum of the profile** | | | **3.6** | **8.95** | **6.2** |

Half of a socket write is the client's TCP input and wake-up, which loopback charges to the sender. The rest is spread over 40 kernel functions that
miss the cache on a socket's state. Only fewer connections reduced it.

## Changes

| Change | Gateway cores | Evidence in the profile |
|---|---|---|
| Reused streams and calls, an HPACK decoder without strings, a sorted slice of streams, flows computed only under a backlog. Measured together. | 9.37 to 8.86 | Allocations per request fell from 11 to 3.5 with the next row. The rest are almost all for writes and events. |
| The tick, and reused batches of reads | 8.86 to 7.47 | Fewer wake-ups, socket reads and peer packets |
| Transparent huge pages | 7.47 to 7.01; 7.70 to 7.32 | Page faults vanish, and the loop takes 11% less. Storage nodes: 7.26 to 6.64, but 5.39 to 5.58. |
| Prefetch instructions for the next calls, responses and connections | 7.01 to 6.60 | Input 20% less, output 13%, the loop 8% |

- **Reuse is limited to the call that ends with its own answer.** A cancelled, stalled or large call is left to the collector, so a late answer
  finds a closed stream, and no generation number is needed. Keys and values are never overwritten.
- **HPACK.** A cache of repeated header blocks would have served only the generator: grpc-go sends a new `grpc-timeout` with each call that has a deadline, which also shifts
  every index. The table instead stores what a header means, such as its method.
- **Huge pages.** Go has no setting for them. A node allocates untouched chunks at its start, advises them and frees them, which took 0.1 s and
  21 MiB for the maximum of 16 GiB.

| Variant | Gateway cores | All of kshard |
|---|---|---|
| Default | 7.19 | 14.5 |
| TLS | 8.52 | 15.9 |
| `--connections-per-server 2` | 6.08 | 13.3 |

With TLS, `crypto/tls` is 19% of a gateway's profile, and AES-GCM itself 8%.

## What failed

| Attempt | Result |
|---|---|
| Wake the workers for responses only twice, or once, in a tick | 6.60 cores became 6.73 and 6.78, and read p50 rose from 10 ms to 12 and 15. I had expected fuller writes, but most connections have one call in a tick. |
| Two workers instead of four | 7.01 to 6.55, and 7.32 to 6.60, for 1 to 2 ms more read p50 and half the capacity. Not kept, because read p99 has no margin. |
| Workers wait on a futex instead of in the Go scheduler | 7.35 became 7.30 with a raw system call and 7.47 with an ordinary one. The cost is the context switch itself. |
| Profile-guided optimization, from the profiles of all nodes | Gateways 7.19 to 7.26, storage 6.77 to 6.52, in all 14.5 to 14.4. Inlining removes no cache miss, and the build takes 6 CPU-minutes more. |
| More garbage between collections | Not run. Marking is 1 to 2% of the profile with today's rule, an eighth of the memory limit up to 256 MiB. |
| io_uring | Not built. Entering the kernel and finding the file are under 2% of the profile, and it would save nothing else. |

The buffers of encoded events were [recycled later](collector-latency.md). Still open: a read of a
socket with two requests sends a bare ACK, about 0.2 cores with those on peer links. A read value's checksum is verified on the loop and again on the worker.

## Many readers of one large value

Each reader fetched the value from the leader and decompressed it. Reads that arrive during a request for their key now share the next request, never the current one, and
the responses share one encoding. Readers then wait at the gateway instead of at the leader, where 1,000 responses of 1 MiB would exceed the budget, so a
connection is charged once for a shared encoding.

One machine, 8 server cores, three alternating runs of `make compare-large-value`, and of one sequential client:

| | kshard | v0.3.0 | One etcd member |
|---|---|---|---|
| 1,000 readers of 1 MiB, reads/s | 4,407; 5,157; 5,186 | 2,415; 2,123; 2,418 | 1,438; 3,328; 3,693 |
| Sequential reads/s | 2,237; 2,002; 2,336 | 2,157; 1,834; 2,046 | |
| Sequential writes/s | 622; 549; 709 | 628; 614; 669 | |
| Idle read p50, ms | 0.92; 0.91; 0.86 | 0.91; 0.95; 0.82 | |
| Idle write p50, ms | 2.46; 2.59; 2.41 | 2.34; 2.54; 2.29 | |
