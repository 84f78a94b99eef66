# The packets of 1,000 nodes, and saturated coordinators

## Problem

1,001 nodes at the reference load sent 850,000 messages/s and saturated [their machines](full-size-runs.md#3-many-nodes-on-57b8de12), on which a packet costs about 60 CPU-µs of one thread.
Write p99 was over 700 ms. Unless noted, figures here are single runs of [the simulator](scale-simulator.md), and latencies are the p99 of reads and writes in ms.

## Where the packets go

`kshard-sim scale` now attributes each packet to the message that made it due. With 305 shards, 80 gateways, 175,000 operations/s and few events, one second after the load began:

| Packets a second, requests and replies | Before | Limit of this design |
|---|---|---|
| Replica reads | 297,000 | The same: a gateway has 17 reads in a tick for 305 shards, so they share no packet |
| Probes of the replicas that get no reads | 155,000 | About 8,000 (calculated) |
| Reads of bounds, and allocations | 167,000 | Inversely proportional to the tick |
| Raft | 82,000 | Four for each round: 71,000 |
| Writes | 50,000 | The same |
| Searches for leaders, which end after a few seconds | 43,000 | 0 |
| Feeds, pings, reports | 24,000 | |

Two packets for each operation are the floor: 350,000. The coordinators are the only part that more machines do not relieve. Each sent 15,800 packets a second, and 33,800 with a zone down.

## Saturation

`--packet-cost` gives each node one network thread. The model has 100 shards and 80 gateways with a third of the load, so its coordinators have nearly the full packet rate:

```sh
kshard-sim scale --packet-cost 60us --charge-coordinators=false --shards 100 --gateways 80 --wide-shards 25 --round-trip 1ms --jitter 1ms --disk-delay 1ms \
  run:1 split namespace-watches:1000 wide-watches:3 run:1 load:5000:10000 run:1.5 load:50000:8300 run:2 measure:1 kill-zone run:3 measure:1
```

The overload fed itself. A gateway started a read of bounds in every tick until 64 were open, and repeated each five times a second. Late relays sent their clients to all members.

| Build | 25 µs | With a zone down | 60 µs | With a zone down | [Small cluster](jitter.md#the-model), no packet cost |
|---|---|---|---|---|---|
| Before | 17, 41 | 29, 119 | 2,700, 2,000 | 5,900, no write | 19, 42 |
| Interval proportional to the least recent round trip (oscillates; not kept), and relays that answer | 17, 40 | 30, 97 | 72, 206 | 153, 425 | |
| It grows by 15% for each 50 ms with a standing queue of half a tick, and decays slowly | 17, 41 | 31, 126 | 58, 179 | 2,000, 2,000 | 19, 43 |
| A quarter of a tick; four open reads of bounds; gateways up to 64 ms; spaced batches of attestations | 17, 40 | 32, 79 | 33, 80 | 83, 185 | **26, 54** |
| Runs of 12 late allocations instead of windows | 17, 41 | 36, 113 | 38, 100 | 123, 369 | 19, 42 |
| Also runs of four that last 100 ms, and slower decay (kept) | 17, 41 | 34, 74 | 34, 78 | 86, 185 | 19, 43 |

The parts of the fourth row were not measured alone. Its windows held fewer samples as the tick grew, so jitter alone raised the tick to 10 ms.
At 140 µs, the small cluster went from 1,000, 1,000 to 27, 55 (fifth row).

## Other changes

| Change | Its own effect |
|---|---|
| Unused replicas are probed every 12 s among 300 nodes or more. No probes at all would let their connections close, and a hedge would wait for a dial. | Requests of a gateway to 100 shards, for 625 reads/s: 788 to 620 a second |
| After 32 silent connections, a node closes five a second, and the others after 16 s | Only a unit test. The simulator has no connections. |
| A leader requests an attestation only for what a majority has acknowledged | 1.43 to 1.01 requests for each round, at four times the load with a zone down |
| Shards with a healthy leader and a lost follower are probed 128 a second in all; plans are 100 ms apart among 1,000 nodes | Only with the row above and the longer tick: the busiest loop went from 75 to 68%, and write p99 from 78 and 67 to 45 and 51 |
| An idle node measures itself twice a second instead of ten times | Real processes, side by side: 8.4 to 7.0 millicores |
| An idle storage node among 1,000 checks the sequencer every 5 s | The same: 8.7 to 8.6, and 11.5 to 11.0. It removes 800 of a coordinator's 2,300 idle packets a second (calculated). |

**The third row first made the catalog leader hang.** Its search was quadratic in the withheld acknowledgements, of which the registration of 1,000 nodes causes thousands.
Three runs of `test/clustersize` lost one or two coordinators each. All tests and 300 seeds had passed, and the simulator had shown it only as a batch of 2 s, which I had not read.
A pass is linear now. With disks and jitter of 30 ms, a batch of that leader still took 2.5 s, since each acknowledgement caused a pass. Above 64, those of a batch
share one: the longest batch takes under 0.15 s, and that formation at most 4 s instead of 11.4. No test covers the cost of a pass.

## Rejected

- **Relays for the reads of bounds,** tried again with six coordinators. Their packets fell from 15,700 to 9,300 a second, but read p99 rose from 24 to 32 under jitter. A longer tick buys about the same.
  At four times the load with a zone down, the busiest loop stayed at 72 to 80%, since a relay handles each key twice.
- **One wake-up for the timers outside the loop:** 8.6 to 8.4 millicores.

## Result

The run of the first table has 653,000 packets a second instead of 819,000, and 622,000 three seconds later. Its coordinators send 15,500, as before.

**At four times the load with a zone down, the SLO and the limit of 50% are still missed.** Four windows of 0.5 s, from three seeds on a busy host, had 25, 46; 34, 54; 38, 61 and 28, 53,
with the busiest loop at 65 to 74%. Two windows before these changes had 28, 78 and 27, 67, at 75%. Reads pay for the longer tick.

378 real processes on 12 cores formed in 7.3 s, and restarted by zone in 50 s under 2,600 operations/s, with no error on the gateways that stayed up.
They took 10.6 millicores when idle, on a busy machine. 1,001 processes saturate those cores, so that size is not confirmed.

## What stands in the way

- With a zone down, a coordinator still sends 30,000 packets a second at four times the load. Half are the two requests of each round to its relay. Relays on other nodes would remove those.
- A storage node with a third of a shard's load takes 60 millicores on loopback, and switches threads 1,200 times a second. A third of that CPU is in those switches: each log write and apply runs on another thread.

The lengthened tick also reacted to queues that were not the coordinators'. [time-breakdown.md](time-breakdown.md#after-the-changes-a60fa947) has that measurement and its limit.
