# The gRPC front end

## Problem

A point read costs a shard a few microseconds, and grpc-go several times as much. API servers without a watch cache open one connection per type and endpoint, so a gateway sees up to 10,000 connections, most with one call at a time. The targets were 6 CPU-µs a call with few connections and 12 with thousands. **Both were missed on this machine**, by the figures below.

## Method

`experiments/grpc-front-end` runs one server on 4 cores and grpc-go clients on 16 others. Every call is a point read with a 1,500-byte value, crosses to the event loop and back, and is checked. The cost is the server process's whole CPU time, including the kernel's, the gateway core and decompression.

The machine was a 32-core AMD EPYC VM at a load average of 40 to 70, so other processes shared those cores. Rates and latencies varied severalfold and are not reported. CPU time per call varied much less, and system calls per call least. Stock grpc-go costs about twice what it did in earlier measurements on an otherwise idle VM (35 µs at 8 connections), so compare ratios.

## Designs

CPU-µs per call with 512 callers in a closed loop; three alternating runs. The last four columns are at 2,000 connections.

| Server | 8 connections | 2,000 connections | System calls | Goroutine wake-ups | Allocations | Idle bytes per connection |
|---|---|---|---|---|---|---|
| grpc-go, defaults and generated types | 72, 71, 66 | 167, 130, 140 | not counted | 10 to 11 | 73 | 21,000 |
| grpc-go, direct codec, stream workers, fixed windows, GOGC=800 | 42, 41, 42 | 115, 120, 114 | 4.7 | 7 | 67 | 21,000 |
| `http2.Framer`, a reader and a writer goroutine per connection | 11.1, 10.1, 8.2 | 59, 66, 64 | 5.1 | 3.8 | 12 | 36,000 |
| epoll workers | 8.5, 8.6, 9.8 | 46, 44, 43 | 4.0 | under 0.1 | 9 | 2,800 |
| **epoll workers, holding bandwidth PINGs** | 8.6, 8.6, 10.3 | 33, 33, 27 | 2.5 | under 0.1 | 8 | 2,800 |

All but the first run with GOGC=800. The third is a prototype without flow control, and 24 KB of its idle memory is a channel. With mutual TLS and 500 connections, tuned grpc-go took 90, 86 and 97 µs and 70 KB a connection; the chosen server took 33, 30 and 36 µs and 16 KB. At 10,000 plain connections it took 38 µs (one run).

With few connections, batching hides the I/O model and the two Framer-level designs are equal. With thousands, a goroutine reads twice per request, the second time to get `EAGAIN`, and each request wakes several goroutines. A worker reads once and handles many connections per wake-up.

## What each part does

- **One goroutine owns a connection's reads and writes.** HTTP/2 state needs no lock. The loop appends results to a worker's mailbox and wakes it once per batch.
- **The worker's epoll set is itself polled by the Go runtime.** A waiting worker is a parked goroutine, and a read deadline in the past wakes it.
- **TLS runs on memory buffers** after the handshake. `crypto/tls` keeps a partial record across a timeout error, which serves as "no more input". All records of a batch leave in one write.
- **Responses are encoded late.** They wait in stored form and are decompressed into the write buffer when there is window, 64 KiB at a time for lists. A client that does not read holds only compressed data.
- **HEADERS and DATA frames are parsed in place.** `http2.Framer` blocks on a partial frame and copies each payload, so it parses only the control frames. HPACK decoding is `hpack.Decoder`; responses use constant header blocks.

## Holding bandwidth PINGs

A grpc-go client sends a PING whenever it receives data and has none outstanding. On a connection with one call at a time, that is a second read and a second write for almost every call. The server now holds that one acknowledgement until a write of 16 KiB or for 5 seconds.

By itself, at 1,000 connections and 15,000 calls/s, this took reads per call from 1.91 to 1.10 and writes from 1.93 to 1.03. In the table it saves 26 to 37% at 2,000 connections and nothing at 8.

The risk is a slower growth of the client's window. A paged list of 20,000 pods on a real cluster took a median of 238, 217 and 219 ms with holding, and 254, 228 and 219 ms without. That was on loopback; a link with a long round trip was not measured.

## Tried and not kept

At 15,000 calls/s, where little is batched; one run each, under `perf`.

| Variant | 8 connections | 1,000 connections | Outcome |
|---|---|---|---|
| As kept | 38 | 58 | |
| Workers block in `epoll_wait`, woken by an eventfd | 44 | 63 | Fewer epoll calls, but twice the thread wake-ups |
| The same, at most one pass per 500 µs, by `nanosleep` | 52 | 64 | Worse |
| The same, by `time.Sleep` | 34 | 51 | About 10% less CPU for 1.5 to 2 ms more median latency. Under saturation, batches form without it. |

The guess that pacing would be a large gain was wrong: with one call per connection, the read and the write remain however calls are grouped.

### One interface for large messages

`experiments/splittable-lists.patch` makes lists a `SplittableMessage` and removes `ChunkedMessage`; it does not update the tests. A compressed value decodes only as a whole, so the response must then keep the bytes that exceed a frame. That moves the buffer from the worker's pool into each message, and saves 12 lines.

Full lists of 300 MB with `kshard-bench scenario list`, through one gateway on 6 shared cores at a load average of 38 on 32. The builds alternated.

| List | Build | Median time, ms | Gateway CPU for a list, ms | Gateway's peak RSS, MiB |
|---|---|---|---|---|
| 3 KB values, pages of 5,000 | Kept | 478, 472, 587 | 534, 533, 619 | 328, 331, 331 |
| | Patch | 565, 461, 510 | 638, 537, 551 | 333, 329, 328 |
| 3 KB values, RangeStream | Kept | 348, 425, 346 | 542, 592, 541 | 386, 340, 362 |
| | Patch | 376, 326, 357 | 603, 559, 582 | 360, 372, 363 |
| 1 MB values, pages of 20 | Kept | 478, 571, 501 | 442, 475, 417 | 332, 327, 327 |
| | Patch | 612, 531, 551 | 504, 469, 474 | 324, 329, 324 |
| 1 MB values, RangeStream | Kept | 386, 358, 311 | 444, 448, 393 | 348, 350, 347 |
| | Patch | 426, 414, 385 | 518, 513, 489 | 352, 354, 401 |

Small values gained nothing measurable, and streams of large ones took 10 to 24% longer. The likely cause is that each message allocates its own buffer; I took no profile. A second pool in `etcdwire`, not built, would add back about as many lines as the patch removes. Both interfaces stay.

## What is left

- **Running the loop on the worker.** If `Post` runs an idle loop on the calling goroutine, as the transport's readers do, an unbatched call saves a wake-up. A one-line prototype in `transport.Driver.Post` took 63 to 47 and 53 to 44 µs at 8 connections, and 71 to 51 and 47 to 37 µs at 1,000 (15,000 calls/s, under `perf`). The front end is safe with such a `Post`. It was not measured on a real cluster, where a long batch would delay that worker's sockets.
- **The kernel.** At 2,000 connections, 19 to 24 µs of the 27 to 33 are system time, for one read and one write per call. On loopback the write also pays for the receiver's TCP input. Only fewer connections, or io_uring, could reduce it.
- **User space** is 4 to 5 µs with few connections. In one profile, request headers were 13% of all CPU time, allocation 9% and decompression 6%.
