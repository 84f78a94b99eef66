# Congestion collapse between machines

## Problem

A run of 1,000 processes collapsed at 44,000 operations/s ([scale-runs.md](scale-runs.md)). One gateway machine sent
58,000 messages a second over a link that carries 20,000 packets, and storage nodes changed leaders hundreds of times.

## Reproduction

`scripts/cluster/emulate_network.py` makes each machine a network namespace with a packet-rate limit and a queue in each
direction. There were 3 coordinator, 3 gateway and 9 storage machines on 12 cores of one VM, with data in memory. The
cores were nearly saturated, so compare the builds rather than the latencies. A scratch build counted messages by kind.
The base is cfa5a20. Each cell has three alternating runs. No process reported a violation; their histories were not merged.

### One gateway machine is slow for 10 s

66 shards on 99 storage nodes, 18 gateways and 6,000 operations/s. Every link carries 12,000 packets/s and queues 1,000.
One gateway machine has 3,000 for 10 s. The figures are from 10 to 15 s **after** its link was restored; the elections
count from the start of the fault.

| Base with | Its packets/s | Its read p99, ms | Other gateways' read p99 | Elections |
|---|---|---|---|---|
| Nothing | 20,400, 18,800, 20,500 | 12,000, 5,100, 5,500 | 60, 3,100, 84 | 523, 514, 527 |
| Probes | 10,100, 10,600, 9,600 | 58, 53, 88 | 55, 50, 92 | 0, 0, 0 |
| Transport | 20,100, 20,500, 20,500 | 9,800, 4,200, 6,300 | 67, 78, 97 | 460, 426, 495 |
| Demand interval | 20,000, 20,300, 19,200 | 6,200, 5,800, 5,300 | 91, 81, 3,300 | 523, 504, 547 |
| All changes | 8,400, 8,700, 8,600 | 43, 36, 42 | 42, 37, 43 | 0, 0, 0 |

The base never recovers, and sometimes takes the other gateways with it. In one such run, leader probes were 15,900 of the
machine's 19,900 messages a second. Its gateways asked for 664 to 753 takeovers, and those of the new build for none.
During the fault, the slow machine's own reads still take seconds in every build: it has a third of the packets that it needs.

### All storage machines are slow for 10 s

12 gateways and 2,000 operations/s. The links fall from 5,000 to 1,500 packets/s and queue 500.

| Build | Read p99 10 to 15 s later, ms | Failed requests | Elections |
|---|---|---|---|
| Base | 21,000, 21,000, 21,000 | 48, 25, 38 | 750, 777, 791 |
| All changes | 13, 13, 14 | 0, 0, 0 | 77, 65, 79 |

No gateway asked for the remaining elections. Raft heartbeats share the congested links, and the balancer then moves leaders back.

### All coordinators are slow for 10 s

The same load. Their links fall from 20,000 to 1,200 packets/s. Both builds recover.

| Base with | Read p50 in the first 5 s, ms | In the next 5 s |
|---|---|---|
| Nothing | 1,500, 1,700, 1,400 | 940, 1,100, 1,100 |
| Relay timeout | 1,900, 1,900, 1,500 | 380, 400, 250 |

### No fault

150 shards on 171 storage nodes, 12 gateways, 1,500 watches and 4,000 operations/s. Packets sent per second and machine:

| Base with | Gateways with the watches on all pods, events and leases | Other gateways | Storage |
|---|---|---|---|
| Nothing | 10,700, 11,900, 11,500 | 6,000, 6,300, 6,400 | 5,200, 5,400, 5,400 |
| Demand interval | 10,200, 11,500, 10,500 | 7,000, 6,300, 6,100 | 5,500, 5,500, 5,100 |
| All changes | 9,600, 9,100, 8,400 | 4,600, 4,600, 4,600 | 4,300, 4,200, 4,000 |

With all changes, a further operation costs about 2.5 packets at the gateways and 5 in storage, when no two share a packet.
That slope is from one more run at 2,000 operations/s.

## The changes

- **Probes.** A gateway probed all three replicas of every silent shard each 20 ms. Once its own link delayed replies by
  100 ms, all shards were silent. Now a replica has one open probe, and a follower delays its answer until an election or for 500 ms.
  Probes that find the leader alive raise the silence timeout, up to 4 s; a dead leader does not. A gateway that has heard
  three nodes late in 5 s asks for no takeover.
- **Transport.** Acknowledgement frames were 1,600 of a gateway machine's 3,500 messages a second, and are now about 65.
  A connection survives 4 s of silence instead of 1.2 s. Redials are limited to about 100 a second per process, TCP
  keep-alive probes come after 5 minutes instead of 15 s, and two nodes that dial each other send on one connection.
  Before that last change, a gateway machine received 8,400 packets a second after a mass reconnect instead of 5,800.
- **Demand interval.** A type-wide watch sends each of its shards up to 200 demands a second. Above 16 nodes, a gateway
  now sends about 2,000 in all, which delays that gateway's multi-shard watches by up to 0.5 ms per node. The emulation shows no clear gain, probably
  because its slow round trips already limit the demands. In simulated time, a topic on 64 shards with 1,000 writes/s
  causes 5,300 updates a second instead of 26,500.
- **Relay timeout.** After 40 ms, every client asked all coordinators directly and resent after 10 ms. The timeout now
  follows the latency of a majority.

Failover is unchanged. The longest request took 476 to 485 ms in simulated time, and 472 to 482 ms for a paused leader on real processes.

## What probably started the real collapse

`kshard-bench` gives the watches on the ten largest types to its first ten processes, which all ran on the first
machine. Those types spanned about 250 of the 300 shards, which allows up to 50,000 demands a second. This is inferred, not measured.
List the gateways' hosts in rotation rather than in blocks, so that those watches are on different machines.

## Wrong guesses

- *Dropped connections and redials sustain the collapse.* They follow from it. The transport changes alone did not end it.
- *Reconnects congest storage and cause the elections.* The slow gateways requested them.
- *A probe may time out after 500 ms.* Under a longer round trip no reply counted, and the probes were repeated. They now wait 2 s.

## Cost on one machine

These changes, the [bulk window](bulk-window.md) and the watch backlog together, alternately on an otherwise idle 32-core VM:
`kshard dev` on 8 cores, 1M objects, 90,000 operations/s of the reference mix for 20 s. The differences are within the noise.

| Build | Read p99, ms | Write p99, ms | Cores |
|---|---|---|---|
| e274338 | 23.5, 15.2, 16.9 | 27.9, 17.8, 20.8 | 5.75, 5.39, 5.76 |
| 66bf437 | 15.1, 18.4, 15.1 | 17.3, 21.9, 17.2 | 5.13, 5.72, 5.31 |

## Review

A review in simulated time found two regressions, both fixed. The emulation was not repeated; the run of 1,000 processes in
[earlier-figures.md](earlier-figures.md#1000-processes) has the fixes.

- Slow shards on a fast network counted as congestion, and suppressed takeovers for as long as they were slow. Only slow probes count now.
- The same follower always answered first and got every takeover request, which a learner ignores. Requests now rotate.

## Open

- With a round trip of 4 s, a gateway completes nothing until its link recovers. It caught up within 10 s afterwards.
- Feeds still resubscribe after a fixed 1.5 s of silence, and repeat an open demand every 250 ms.
- Requests to different storage processes share no packets, even on one machine.
