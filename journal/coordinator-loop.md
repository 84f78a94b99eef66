# The coordinators' loop at 1,000 nodes

**Problem.** 305 shards and 80 gateways, at 600,000 reads/s, 100,000 writes/s and 30,000 watches, must stay within the SLO from 2 s after a zone dies, with no
coordinator's loop over half busy. All four remaining coordinators are then in every quorum, so the slowest sets each latency.

Each row adds its changes to the row above. They are single runs of [the simulator](scale-simulator.md), with windows of 0.3 to 1 s, on three shared cores.
Latencies are the p99 of reads, writes and watchers in ms. "Loop" is that of the busiest coordinator.

| Change | Healthy | Loop | Zone down | Loop |
|---|---|---|---|---|
| Start: six coordinators as the only witnesses | 17, 28, 29 | 87% | 637, 689, 690 | 97% |
| The tick behind a relay; [storage nodes probe less](idle-cost.md) | 21, 36, 40 | 79% | 57, 201, 202 | 99% |
| [Batches of attestations](witness-batches.md) | | | 59, 175, 175 | 94% |
| Large batches are written by another thread; bounds are prefetched | 15, 32, 35 | 48% | 28, 59, 60 | 76% |
| A leader does not delay its log write in vain (measured with an earlier form of that rule); spaced pings; the simulator's own corrections; one read of bounds in a tick | 14, 27, 33 | 40% | 21, 46, 46 | 65% |
| The receiver reads while the loop runs a large batch | 13, 24, 31 | 26% | 20, 51, 51 | 47% |
| Two passes of the controller removed, three runs | 13 to 14, 24 to 26, 30 to 31 | 28 to 29% | 21, 48, 49; 21, 47, 48; 24, 62, 63 | 48, 44, 56% |
| Each zone is spread over all relays, three runs | 14, 25 to 26, 31 | 30 to 33% | 24, 55, 55; 27, 63, 63; 29, 66, 66 | 51, 56, 55% |

**The result with a zone down is marginal, and follows the speed of the host.** In the last six runs the code of all nodes, whose work was the same, took 15.5, 16.9, 18.2, 19.5, 20.5 and
21.5 real seconds. The write p99 was 47, 48, 55, 66, 63 and 62 ms. That noise hides any gain of the last two rows.

- **The tick.** Without it, 305 leaders had none, and a healthy cluster sent each coordinator 3,400 queries a second. With it there are none, but a write waits for the tick: 8 ms more at p99.
- **Batches alone hardly helped,** since the loop stayed saturated. Unsaturated, a coordinator exchanges 34,000 packets a second each way, which is 64% of a thread before any protocol work.
- **Parallel writes.** On real sockets and 32 cores, `BenchmarkManyClients` took 15.4, 13.8 and 19.9 µs a call without them, and 6.3, 6.3 and 13.1 µs with them.
- **Parallel reads cost something.** With an empty handler the same benchmark went from 5.8, 7.1 and 6.1 µs to 7.4, 7.8 and 7.2 µs: the reader is then the limit, and it also wakes the loop.
  They pay only when the handler works about as long as the read, as a coordinator's 8 µs do. That gain is simulated; the benchmark's case `work=8µs` has not run on enough cores.
  Neither change saves work: with a zone down the reader is 20% busy and the writer 37%.

Not built, in the order of their promise:

1. Moving the controller off the sequencer's loop. Batches of up to 9 ms remain, and each delays all requests.
2. Relays for the gateways' reads of bounds, which are 7,000 to 13,000 packets a second on each coordinator.
3. Fixed-width key hashes. Decoding them is an eighth of the protocol time.
