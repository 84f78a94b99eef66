# Slow nodes

## Problem

At 60,000 operations/s, a delay of 40 ms on one of six storage machines raised the read p99 from 28 to 218 ms for as long as it
lasted. Only a log write of 2 s made a node hand over its leaderships, and status had no problem.

## Options

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What to measure | Timer lateness, log write time and the round trip to the nearest peer. A follower has all three, so its recovery is visible. | Request or commit latency. It depends on the shard's load, and ends when the node stops leading. |
| Against what | The upper median of the Raft peers, which write the same logs | A fixed limit: elections everywhere if all disks are slow. The cluster's median: idle nodes make busy ones look slow. |
| Who decides | The controller, in the catalog. Gateways, status and the spreading of leaders share one verdict. | Each leader. The controller would hand the leadership back, and idle feeds and list pages would stay. |
| Statistic | The mean of 1 s, in three successive heartbeats. One stall touches two at most. | The median of the writes. A quota lets many finish quickly and then stalls. |

A node can be slow only while it leads. Its recovery time therefore quadruples with each relapse: in a test, such a node is demoted
three times in 110 s.

## Results

Simulated time, 6 shards on 3 nodes, 500 reads/s and 250 writes/s, one seed. The p99 of reads and writes in ms, with the leader's
node or the catalog's leader slowed by 40 ms on average:

| Slow | Before | First 2 s | From 5 to 15 s |
|---|---|---|---|
| Storage network | 1.0, 3.9 | 82, 163 | 1.0, 3.9 |
| Storage disk | 1.0, 3.9 | 284, 202 | 1.0, 4.0 |
| Storage CPU | 1.0, 3.9 | 1.6, 84 | 1.0, 3.9 |
| Coordinator network | 1.0, 3.9 | 1.7, 5.0 | 1.6, 4.9 |
| Coordinator disk | 1.0, 3.9 | 1.0, 3.9 | 1.0, 3.8 |
| Coordinator CPU | 1.0, 3.9 | 6.6, 8.7 | 6.6, 8.8 |

The last row did not recover, because the sequencer's client ignored the verdict. [A review](protocol-review-3.md) changed that,
and replaced the network's mean by its minimum.

`BenchmarkSlowNode` on real processes at 7,000 operations/s. Other jobs kept the 32-core machine at a load average of 45 to 200. The
write p99 in ms, before and from 10 s on:

| Slow | v0.2.0 | With the detector | Seconds until it led nothing |
|---|---|---|---|
| Network | 250 to 420; 110 to 440 | 28 to 43; 150 to 38 | 3.5, 4.1 |
| Disk | 260 to 300; 120 to 180 | 18 to 32; 42 to 120; 120 to 130 | 3.8, 3.5, 3.9 |
| CPU | 51 to 230; 140 to 340 | 19 to 30; 13 to 44; 190 to 120 | 4.1, 4.1, 2.3 |
| Nothing | | 36 to 51; 23 to 33 | Never |

The other jobs changed the latencies by more than the fault did, so these runs neither show nor refute a return to 1.5 times normal.
The node led again 6.0 to 7.2 s after the fault. In nine more runs at a load average of 120 to 300, where the peers were slow too,
the demotion took 4.1 to 9.0 s.
