# CPU per operation on many shards

## Problem

At the same total rate, an operation took three times as much CPU on 64 shards as on 8. The target is 1.5.

Figures are from `scripts/cluster/measure_shards.py --objects 50000 --seconds 6 --memory-limit 768MiB`, with 26 cores of a 32-core VM for the servers, two gateways and
64,000 operations/s. Latencies are p99 of read / write / watcher in ms. Counts are per second.

## Where the cost goes

| Shards, storage nodes | CPU-µs | Packets | Rounds | Log syncs | Wake-ups |
|---|---|---|---|---|---|
| 8, 4 | 80 to 91 | 21,000 | 2,000 | 1,500 | 52,000 |
| 64, 4 | 112 | 25,000 | 11,900 | 1,900 | 61,000 |
| 8, 24 | 140 | 35,000 | 2,000 | 5,700 | 131,000 |
| 64, 32 | 228 to 262 | 100,000 | 7,500 | 9,600 | 186,000 |
| 64, 192 | 267, saturated | 42,000 | 1,800 | 6,100 | 376,000 |

**The cost follows the storage nodes, not the shards.** Each takes about 1.3 ms of CPU in every tick, whatever its load. No part dominates. On 32 nodes, `perf` gave the loop 20%,
the log 16, Go's scheduler 12, sending 11, receiving 10, gRPC 10, applying 9 and polling 5. Only fewer ticks shrink all of them.

## Options, on 64 shards and 32 nodes

One run each unless a range is given. The host withheld CPU during the marked ones.

| Ticks of gateways and storage nodes, ms | CPU-µs | p99 |
|---|---|---|
| 4 and 4 | 228 to 262 | 14 / 23 / 35 |
| The same with [bounds for watches](wide-watches.md), in a run where the first row had 282 | 254 | 15 / 23 / 30 |
| 4 and 10 (marked) | 172 | 14 / 29 / 38 |
| 5 and 10 | 153; 192 (marked) | 13 / 28 / 36 |
| 5 and 10, with four polls a tick instead of eight | 141 | 15 / 33 / 42 |
| 10 and 10 (marked) | 144 | 21 / 30 / 40 |
| **7 and 14** | 124 | 15 / 34 / 41 |
| The same as released, with the early reads of bounds | 126 to 133 | 15 / 35 / 37 |

## Decision

From 14 leading nodes, storage nodes use every second tick of the gateways, and their interval grows to 14 ms at 32 nodes. Reads do not wait for that tick, and writes have twice their SLO.
Gateways that need more than 7 ms, from about 70 clients of the sequencer, keep equal intervals: a longer one would leave writes no margin.
The count comes from the catalog's state, so all nodes agree on it without a message.

**The result is 1.55, and misses the target.** Writes pay 12 to 18 ms at p99 for half of the CPU. Fewer polls would reach 1.5, but leave watchers under 10 ms of their SLO on loopback.
With 4 nodes the ratio is 1.4, and the rule does not apply. With one replica on each node it is 1.7 (243 and 141), at 26 / 47 / 50 on contended cores.

| Further change | Its own effect |
|---|---|
| A leader delays its log write only if the node has had a follower's write lately | Simulated, one replica on each node: write p50 18.5 to 17.4 ms. Expected: 6 ms. Polls and the followers' own syncs hide the rest. |
| Ticks are aligned by the wall clock | Not measured. Intervals of 6, 7, 9 and 14 ms were out of phase between nodes that had started in different seconds. |

## Rejected

- **Forwarding to the gateway that serves a group of shards.** Not built. With two gateways it saves nothing. With 80, at the reference load, the simulation has 318,000 packets on 8 shards
  and 549,000 on 64, of which 370,000 are between gateways and storage nodes. Eight groups would leave about 210,000 of those (calculated), 29% fewer in all. But the second gateway must wait for its tick
  to combine requests, which adds 4 to 9 ms to a read that already misses its SLO with 80 gateways on separate machines.
- **Relays of the sequencer from fewer nodes.** The trial was void, because leaders then lost their tick behind a relay. Not repeated.
- **`GOMAXPROCS=2`**, against the scheduler's share. The gateways saturated.
