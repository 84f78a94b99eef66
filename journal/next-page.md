# Read the next page of a list on its replica

## Problem

With 4M objects at the reference load, the last of 3,000 watches was current 181 s or more after they began to relist. The target is 45 s, with other requests within the SLO.
A list of all pods has 2,667 pages of 500, and each took 37 ms or more.

clientv3 sends a type's point requests and pages round-robin over one set of connections, so no gateway knows which page it gets next. Each page then cost
a count that scans part of a block, four segments that together visit 2.5 times its keys, and the wait for a tick.

## Roofline

The storm is larger than it was thought to be. The type-wide watches list 12M objects, and the watches of busy namespaces add 8.6M: **20.6M objects, or 62 GB.**
With 1M objects it lists 5.1M.

| Limit | Computation | Result |
|---|---|---|
| CPU of the lists | 20.6M objects at about 6 µs: scan 1 to 1.5, verification and transfer 1.5, decompression 1.5, sending 1.8 | 124 CPU-seconds |
| CPU of the replays | Three watches of each type, 30,000 events/s, a mean lag of 20 s, 5 to 20 µs for a stored event and 6 to send it | 20 to 50 CPU-seconds |
| Both in 45 s | | 3.2 to 3.9 cores |
| The chain of the longest list | 2,667 pages in 35 s | 13 ms a page |
| 4M pods in 800 pages in 10 s | One thread frames and sends 5,000 objects at 1.8 µs | 9 of the 12.5 ms of a page |

The load before the storm took 10.7 of the 16 cores on b99bb6da. With the later features it took 13.6 directly after the fill, and its threads already waited 10 s a second for a CPU.
**So the storm is limited by spare CPU, and 45 s within the SLO needs a steady load of about 9 cores.** No change of the lists can supply that.

## Options

| Option | Verdict |
|---|---|
| Every gateway prefetches every page | Multiplies the CPU by the number of gateways. It remains only for a list that is alone. |
| One gateway prefetches, and the others fetch from it | The same hop as to a replica, and connections between all gateways. Not built. |
| **All gateways send a list's pages to one replica, which reads the next one ahead (kept)** | No new message. The count of the next page follows by subtraction. |
| No sequencer read for a later page | Its header could be below an earlier response's, against P6, and the read also reports compactions. Not built. |
| **Start that read at once, beside the scan (kept)** | One round trip of about 1 ms, instead of a tick and a round trip |
| Put the header at the end of the message | Would overlap that read with the transfer of a prefetched page, for at most 1 ms. Not built. |
| Read all sockets at once during a list | Loses the tick's batching for all requests. Not built. |
| **Read only the connections with pages at once (kept)** | A second epoll set in each worker, with at most 16 connections |
| Pass a list's speed to the gateway of its watch, through the replicas | A stream is served by one gateway, so its watch usually replays at the write rate, for as long as the list took. But under load the speed of a list shows the server's limit, not the client's. Not built. |

## Each change's own gain

Counts and CPU times are from three shared cores. The gain of the two changes to the tick was not isolated.

| Change | Before | After |
|---|---|---|
| One scan for each page | Five scans, which visit over 1,250 keys | One, which visits 500. It was read ahead for two thirds of a storm's later pages, and for nearly all in its last phase on 32 cores. |
| No gateway prefetch for rotating lists among others | A storm read 19% more keys than without any prefetch | 6% |
| The same, decided by the gateway's open scans | 19% | 16%, because the pages mostly wait at the client. Not kept. |
| The cache lookups of a page overlap their loads from memory | 1.5 CPU-µs for a cached row | 0.9 to 1.2 |
| Stored events read their values past the block cache | 7.3 CPU-µs with a large value cache, 19.7 with a small one | 4.9 and 20.0. Seeks are over half of the latter. |

## Priority for CPU: not solved

In a storm of 1M objects on 32 cores, the servers ran 15.2 s a second and waited 37 for a CPU. The pacer of the storage nodes acted as the priority: round trips to the coordinators
rose, and it delayed pages by 15 to 35 ms, which held the scans at 200,000 to 320,000 keys/s. Inside a gateway a read took 8 instead of 2 ms on average, and p99 at the client
was 50 to 120 instead of 20. The storm took 44 s. Once only the longest lists remained, a page took 15 ms until its first byte.

| Option | Result |
|---|---|
| Scans and decompression on threads with `SCHED_IDLE`, and eight times the weight for pages | The storm had not ended after about 50 s. Such a thread can also starve while it holds a lock or delays a collection's pause. Not kept. |
| `SCHED_BATCH` with slices of 10 ms for those threads, and 0.3 ms for all others | **No valid result:** the cluster of the preceding run was still alive. It cannot starve, so it is the next thing to measure. |

## Results on 32 cores

Single runs of `scripts/measure_load.py` at the reference rates. No finished run had a violation. **The targets are missed, and no gain for the whole storm is shown.**

| Build | Scenario | Cores before it | Result | Read p99; write p99 |
|---|---|---|---|---|
| b99bb6da | `storm-stream`, 4M objects | 10.7 | 112 s; the longest list took 60 s, and six operations failed | 417; 357 |
| b99bb6da | `storm` after that one, with load for its first 140 s | | 331 s; the longest list took 149 s | 211; 261 |
| 341deb38, with counters | `storm`, 1M objects | 13.6 | 44 s; the longest list took 36 s | 83; 118 |
| c447e830 | `storm`, 4M objects | 13.0 | **Unfinished after 185 s**, and stopped without a check | About 10,000 requests in flight |
| c447e830 | `list`, 990,000 pods on 8 shards in 198 pages | | 11.6 s, or 58 ms a page | 38 |

The pacer's minimum of 32 MiB/s for each of six nodes would allow the storm's 29 GB of stored values in 145 s, so it probably sets the time once the CPUs are full. That was not traced with 4M objects.
Two leads follow from it. Long lists that hash to one replica share that node's rate. And a list that is alone is still prefetched by all four gateways, which spends the rate several times.

[storm-order.md](storm-order.md) follows both leads.
