# Minimum retention and the catch-up pace

## Problem

A watch whose selector discards most events resumes from an old revision. With etcd it expires after 5 to 10 minutes and
relists. With 30 minutes of retention it replays instead, and kube-apiserver buffers the events that it has not yet
decoded without bound. The cost was unknown.

## Method

`go -C test test ./compare -bench Replay`. It updates 500 objects through the etcd API, restarts kube-apiserver 1.34.3
(no watch cache), and watches from the first revision with a selector that matches only the last event. At 500 writes/s,
150,000 events are 5 minutes and 900,000 are 30. No writes ran during the replay. One run each, on a 32-core AMD EPYC VM
with a load average of 10 to 80, so memory and CPU time are more reliable than elapsed time. The API server starts at
230 to 280 MiB.

| Objects | Store | Commit | Events | Elapsed, s | CPU-s | Peak MiB |
|---|---|---|---|---|---|---|
| Pods, 3.1 KB | kshard, 32 MiB/s | 6fc904a | 150,000 | 29 | 21 | 336 |
| | | 6fc904a | 900,000 | 179 | 133 | 282 |
| | | 021a729 | 1,800,000 | 366 | 254 | 296 |
| | etcd | | 150,000 | 70 | 21 | 370 |
| Pods, 8 watches, `GOMAXPROCS=2` everywhere | kshard, 32 MiB/s | 6fc904a | 50,000 | 57 | 38 | 354 |
| | | 6fc904a | 150,000 | 131 | 115 | 357 |
| | etcd | | 50,000 | 23 | 32 | 492 |
| | | | 150,000 | 70 | 96 | 498 |
| Custom resource, 1.8 KB | kshard, 32 MiB/s | 021a729 | 150,000 | 53 | 72 | **1,176** |
| | | 021a729 | 900,000 | 239 | 346 | **4,471** |
| | kshard, 8 MiB/s, burst 8 MiB | 021a729, patched | 150,000 | 71 | 88 | 302 |
| | kshard, 8 MiB/s, burst 32 MiB | ec083d6 | 150,000 | 68 | 84 | 341 |
| | | ec083d6 | 300,000 | 140 | 168 | 341 |
| | etcd | | 150,000 | 56 | 80 | 622 |

The pod runs alone suggested that 32 MiB/s was safe. JSON is the hard case: one watch decodes 10 to 13 MiB/s of it,
counting previous values, and the rest accumulates. One watch took 4 GiB.

Two runs failed. etcd with 900,000 pod events did not finish within my limit of 10 minutes. The first run with 1,800,000
got 410 although no client had compacted. The shared disk was nearly full, and below 8 GiB free the controller discards
history older than 5 minutes. That is the likely cause, but it left no log line; it does now. The repeat, with at least
18 GB free, is in the table.

## Decision

**The pace is now 8 MiB/s**, at which memory does not grow with the length of the replay. The burst stays at 32 MiB, for
watches that missed a few seconds. The cost is that a long replay of protobuf objects takes four times as long: by
calculation, 2 minutes for 5 minutes of the history above, and 11 for 30. The watch sees no current event until then.

**Retention stays at 30 minutes.** A replayed pod update costs the API server about 0.15 ms, and a listed pod about
0.3 ms. For 4 million pods at 3,700 writes/s, a replay of 30 minutes (1,000 CPU-s) and a filtered relist (1,200) cost
about the same, so longer retention would gain nothing. Shorter retention brings relists back for quiet and moderately
busy types, whose replay is cheap.

## Limits

- The pace is in addition to the range's write rate. A type that is written nearly as fast as an API server decodes it
  still makes the buffer grow during a replay.
- A client ends a watch after 5 to 10 minutes. A filtered replay that takes longer and matches nothing starts again from
  the same revision, until that revision expires. This follows from the code and was not run. A busy type with filtered
  watches needs `bookmark_prefixes` at any retention.
