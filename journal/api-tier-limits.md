# Limits of kshard-apiserver

A model tester took the server to 5.9 GB with 150 informers, hung it with 12,000 watches, and kept a node's permissions stale on a slow link
([E22](bugs/E22-stale-node-permissions.md) to [E24](bugs/E24-starting-informers-exhaust-memory.md)). The figures below are from four shared CPUs, which also ran the store and the clients.
Options without a figure were compared by reasoning only.

## Memory

| Option | Result |
|---|---|
| Only hold the seat of priority and fairness | Seats do not count bytes, and a dead shard would take them all. |
| Reserve for each page | A waiting watcher keeps its encoder's buffers, and all snapshots finish late together. |
| Reserve for each read, before the request | Watches of a dead shard would hold the budget. |
| A first response of at most 64 KiB without a reservation, then one reservation for the snapshot | Chosen. gRPC rejects a larger message at its header, which also bounds pages in bytes on etcd. |

The storage interface cannot see a blocked write, so a wrapper of the HTTP response reports flushes and can abort it. A frozen HTTP/2 client accepts no reset, so its connection is closed.

With 1,000 client-go informers of four Secrets of 900 KB, each step gave this peak, in one run:

| Step | MiB |
|---|---|
| The budget, with `GOGC=200` | 5,790 |
| New watches inherit no pooled buffer ([N682](bugs/N682-watches-inherit-large-buffers.md)); `GOGC=100` with a ballast of 96 MiB | 1,085 |
| First pages on a connection with a window of 64 KiB | 972 |
| `GOGC` falls from 200 to 100 with the heap, without a ballast | 876 |

| Final code, 1,000 clients | Peak, MiB | All readers synchronized, s |
|---|---|---|
| Informers of 4 Secrets of 900 KB | 857 | 66 |
| Informers of 1 custom resource of 500 KB | 736 | 53 |
| Informers of 100 custom resources of 3 KB | 677 | 42 |
| Stalled in 20 initial Secrets of 900 KB, beside 3 informers of the same user | 565 | 82 |
| Stalled during 30 updates of such Secrets, beside 3 informers | 567 | 5 |

The first version's timeouts were wrong in five ways, which a model tester found: N731 to N733, N736 and N737 in [bugs](bugs). Each let a fixed time decide although the work advanced.
Slow readers still pay: 100 that read 10 MB at 500 KB/s finish in 36 s, and in 24 s on kube-apiserver. Those with objects above 32 KiB read about ten at a time for each type.

The budget does not cover the buffers that upstream's encoder keeps after a shared event, or those of a client that takes no bookmarks. They last until the watch ends, as in kube-apiserver.

## Streams

| Option | Result |
|---|---|
| More connections, with a stream for each feed | Each stream would need the large window, and a gateway also limits all calls together. |
| clientv3's watcher | It queues events without bound. |
| Shared streams of 512 feeds, which stop reading at 2 MiB | Chosen. 70,000 watches of single Secrets took 5,340 MiB on one server and one gateway. 100,000 were not run. |

At a round trip of 40 ms and 51 MB/s of pod writes, an event took 0.2 s. The earlier code was over 30 s behind at 14 MB/s.

## The Node authorizer

| Option | Result |
|---|---|
| A shorter timeout for rising bookmarks | A watch that is behind still rises. |
| Refresh a stale graph from lists, beside the watch | Two writers for one node's pods, with a revision for each namespace. |
| Compare with samples of the store's revision, and replace a stale watch at its node's next request | Chosen. It needs no new state, and an idle node costs nothing. |

## Cost

`BenchmarkAPITier` with `-nodes 2000 -pods 20000 -servers 2 -shards 4 -replicas 1 -write-rate 500 -duration 3s`, on one build of the store. Three alternating runs each, beside a run of CI:

| Measure | Before | After |
|---|---|---|
| Idle memory, MiB | 312 to 315 | 287 to 322 |
| CPU of a list by node, ms | 11.3 to 14.1 | 12.2 to 13.3 |
| CPU of a get; of a patch, ms | 1.0 to 1.4; 4.5 to 6.1 | 1.1 to 1.4; 5.2 to 5.7 |
| Write to a node's watch, p99 in ms | 16 to 38 | 14 to 36 |
| CPU for each of those writes, ms | 0.86 to 1.28 | 0.91 to 1.21 |
| Slowest event of a rolling restart, s | 5.6 to 6.0 | 5.8 to 6.0 |
| First request of all nodes: CPU-seconds of the servers; of the store | 8 to 9; 4 to 5 | 9 to 13; 7 to 10 |
| Memory after that, MiB | 613 to 654 | 446 to 539 |

Only the first request of a node costs clearly more: its snapshot takes a first page and a count before its pods. The runs with 4M pods were not repeated.
