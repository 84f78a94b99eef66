# One tick instead of six pacers

## Problem

The reference load caused 75,000 to 89,000 packets a second between nodes, and a loop woke for two or three requests. Peer sockets took
1.7 cores and Go's scheduler 2.3. Six mechanisms waited, each by its own fixed rates and in its own phase: the gRPC workers' ticks, read batches,
the sequencer's intervals, the round pacer, the commit delay and the demand interval. So their messages shared no packets.

Unless noted, figures are from separate machines at the reference load with 1M objects, and latencies are p99 of read / write / watcher in ms.
The hosts withheld up to 3 cores of a machine, and other parts changed between runs. *Interleaved* means one run in which all nodes switched
between the variants every 3 s, with the trimmed mean of each second's p99.

## Roofline

A write to a socket costs about 12 µs here, its read 7 µs and a wake-up about 15 µs. One period of 5 gateways, 6 leading storage nodes and
3 coordinators needs 150 packets: 60 between gateways and storage, 66 to and from the coordinators, and 24 for Raft. That is 30,000 a
second at 5 ms, and 0.6 cores. Copying 300 MB/s in and out adds about 0.3. A period adds half its length to a mean read and all of it to a write.

## Decision

Only the start of a batch waits for the tick. Its later steps go at once, and messages that no commit waits for join the next packet. A blind 2 ms
tick on every loop had reached 38,000 packets, but added 10 ms to a write.

The interval follows the cluster's concurrency: its operations per second, which the coordinators count, times the node's least recent round trip.
A sequential client contributes at most 1, however fast the machine is. A node's own load would not do: 80 gateways with 550 requests a second
each look idle, and would send each read to three coordinators.

| Change | Its own effect |
|---|---|
| The tick at 5 ms, with deferred messages | Packets 81,000 to 39,000; scheduler 1.9 to 1.5 cores; sockets 1.8 to 1.3. The median second went from 36 / 74 / 135 to 24 / 38 / 55, but the first had a slow coordinator. |
| One thread polls eight times a tick, instead of waking for each event | 14.1 to 13.6 cores, scheduler 0.88 to 0.66; write p50 2 ms higher. On one machine, read p50 rose by 1.5 ms, in part through a longer interval. |
| That thread sleeps in a raw system call, and the process gets one more processor | The runtime's monitor thread takes 0.005 instead of 0.06 to 0.1 cores in each node |
| The loop runs the gRPC workers while they need under 0.3 cores | With 80 gateways the scheduler's share of a gateway fell from 14% to 1%, together with polling and at half the load |
| Replies to writes and events leave at once, not in the next tick (interleaved) | Write 1 ms and watcher 2 ms lower, for 300 packets |
| 4 ms instead of 5 (interleaved) | 32 / 42 / 47 to 28 / 41 / 46, for about 5,000 packets. Kept, since the SLO ranks above the packet count. |

With 4 shards in use, the 5 ms tick took 26,000 to 30,000 packets and the 4 ms tick about 32,000, with 0.8 and 1.0 cores for peer sockets and 0.7 for the scheduler.
Polling itself adds 0.3. The last run had 32 / 48 / 51 on 12.5 cores, and the median gateway a read p99 of 24.
Ticks of 3 and 2 ms on the gateways alone gave 24 / 50 / 53 and 27 / 56 / 57, against 25 / 47 / 50 at 4 ms (interleaved).

## Scale

One run of 30 s each. A storage process for each shard, up to three on a machine, with pods, events and leases spread by rules.

| | p99 | Cores | CPU-µs per operation |
|---|---|---|---|
| 8 shards, 32,000 operations/s | 20 / 36 / 42 | 6.3 | 197 |
| 32 shards, 128,000 operations/s | 21 / 40 / 52 | 22.5 | 176 |
| 80 gateways on 16 machines, the reference load, a 6 ms tick | 33 / 76 / 86 | 23.2 | 133 |

In the last run each coordinator sent 14,000 packets a second, near the limit of those 2-core machines, and an allocation took 10 ms. Two remedies were built:
a longer tick, and sending each read to one coordinator, which combines them (`experiments/read-relay.patch`). Interleaved, with 500,000 objects:

| 80 gateways | p99 |
|---|---|
| Direct reads, 9 ms (kept) | 27 / 54 / 63 |
| Relayed reads, 8 ms | 26 / 54 / 61 |
| Relayed reads, 6 ms | 26 / 52 / 61 |
| Relayed reads, 4 ms | 31 / 52 / 59 |

One millisecond does not pay for another protocol. **80 gateways still miss the SLO on these machines.** The sampled storage leader took 9 ms for an allocation
and 11 for a commit, twice as long as with 5 gateways. It sends over 10,000 packets a second; spreading the writes over more than 4 leaders was not tried.

## One machine

Eight server cores, three alternating runs against v0.3.0, before the last two rows above. The host disturbed two of v0.3.0's runs, so only its best is shown.

| | v0.3.0 | Tick |
|---|---|---|
| One reader; one writer: p50 in ms | 0.42; 1.68 | 0.44 to 0.49; 1.47 to 1.76 |
| 64 readers; 16 writers: per second | 20,500; 4,600 | 27,400 to 29,200; 4,900 to 5,500 |
| 40,000 operations/s: cores | 3.6 | 2.9 to 3.1; later 2.6 to 2.9 |
| The same: read and write p99 | 5.4 and 10 | 11 to 18 and 19 to 23; later 8.5 to 15 and 15 to 23 |

An 8 ms tick took 2.0 cores there, at 14 and 24 ms. Two cores at v0.2.0's 9 and 11 ms were not reached.

## Failures and wrong guesses

- *The interval can follow the load directly.* 100 sequential clients alternated between 0 and 10 ms, since their rate falls as it rises. It is now smoothed over 150 ms.
- *That smoothing explains the slow first second of the reference load.* 39e34394 raised the interval to its limit after about 16 ms instead of 300. The first second's read p99
  was 38, 38, 44 and 48 ms, against 37, 41, 43 and 45 in the alternating runs. **No gain**, so that was reverted. It [did gain later](load-stalls.md#the-first-second).
- *Reads from the leaders share more packets than reads in the gateway's zone.* They took 41,000 instead of 39,000.
- *A shorter tick buys the read tail back.* At 3 ms it was 33, against 32 at 5 ms, for 0.9 cores more. That tail belongs to the gateways whose hosts withhold CPU:
  they see round trips of 5 ms where the others see 2.
- *Hedge an allocation only after a further round trip.* That saved about 2,000 packets, but with one slow coordinator an allocation took 7 ms instead of 5. Hedging at once gained nothing.
- *Relay all reads.* With 5 gateways that saved 2,400 packets, and took 7.3 ms instead of 6.1: coordinators are as far from each other as from a gateway.
- Sixteen polls a tick, and gateways without polling, changed no p99 beyond the noise. Two gRPC workers instead of four saved 0.5 cores, but halve a gateway's capacity for lists.
- *Rarer collections on gateways shorten the read tail.* Not shown. With the collector suspended it was 21 and 24, against 27 and 30 (interleaved, so the latter
  paid for the postponed work). But the last run, which alone had 1 GiB of garbage between collections instead of 256 MiB, had 32. Not kept.
- Pure TCP acknowledgements could not be counted, because the machines' tunnel is itself TCP. Nothing was done about them.

Close demands leave in the tick, but keep a limit of their own, for a watch that spans hundreds of nodes.

## Queues

Each link could queue 1/16 of the memory limit, so 31 paused gateways could hold twice the limit. A link may now hold no more than is free of one total.
With n stalled peers, about 1/(n+1) of it remains for a healthy one. Closing the oldest stalled connection would free more, but under congestion it closes live ones.
One receive buffer replaces those of up to 256 KiB for each connection.

[Later](steady-load.md), a wait for events at a limited rate replaced the eight polls.
