# Pace the work under load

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

## The price

A single client that sends one request after another is slowed once it passes about 1,000 requests/s to one node. An API
server spends longer than that on each request itself. An idle cluster is not paced at all.

## Overload

At twice its capacity the first version served a third of it. Requests waited longer than the 500 ms reply timeout, so
gateways sent copies into the same queues. The timeout is now at least four times the last reply's latency.
