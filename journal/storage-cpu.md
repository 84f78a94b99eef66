# The cores of the storage nodes

## Problem

At the reference load, six storage nodes took 4.7 to 5.0 cores, against 4.3 to 4.6 in v0.5.0 and [a roofline of about 2.5](steady-load.md#roofline). **The gap is not closed.**

## Where they go

Cores from `perf record` of all storage nodes for 15 s, directly after a fill of 700,000 objects, with 25,000 writes/s and 50,000 reads/s on 11 CPUs of a busy 32-core VM.
One run each. Two runs of nearly the same build differed by 13%, in all rows alike.

| Work | v0.5.0 | d70ea10b |
|---|---|---|
| Apply | 0.46 | 0.66 |
| The log: its write, sync and checksums | 0.31 | 0.34 |
| The rename of the marker after each write of the log | 0.05 | 0.07 |
| The loops, without their sends | 0.47 | 0.55 |
| Sends, receives and decoding | 0.31 | 0.42 |
| Waiting for sockets | 0.19 | 0.20 |
| The Go scheduler | 0.23 | 0.32 |
| Drains and flushes | 0.22 | 0.25 |
| A comparison of replicas, which runs a tenth of the time | 0.68 | 0.12 |
| Prefaulting a growing heap | 0.43 | 0.25 |
| **All** | **3.52** | **3.40** |

The regression has two parts. Apply costs 0.2 cores more, of which half is the default indexes' reading of the old and the new object, and I attribute most of the rest to their records.
The loops, the sockets and the scheduler cost 0.3 more. They now wake for each event and finish disk work in its own thread, [which shortens writes](steady-load.md#changes):
the median was 8.7 ms against 11.0 in these runs.

No function of kshard exceeds 0.06 cores. Context switches and wake-ups take 0.55. They follow the number of steps of a round and not the load, and the roofline
allows too little for them. Only fewer busy nodes or [a longer tick](many-shards.md) reduce them.

## Built and not kept

`experiments/thread-workers.patch` lets idle background workers wait on a futex without a processor, so that a job costs one context switch instead of three.
Switched every 0.5 s in the running nodes, a node took 583 millicores with it and 575 without. The scheduler's share falls from 0.28 to 0.11 cores, but the waits take 0.11,
and the runtime's monitor thread rises from under 0.03 to 0.11.

## Not built

| Idea | At most, cores | Why not |
|---|---|---|
| Direct I/O for the log | 0.08 | Catch-up and replay would read from the disk |
| Direct I/O for flushes | 0.05 to 0.2 | Scans and cache misses of recent data would read from the disk |
| Remember the index term of each recent version | 0.04 | Another table, and a cache miss for each write |
| Rename the marker relative to an open directory | 0.02 | The directory can be replaced |
