# The cores of the storage nodes

## Problem

At the reference load, six storage nodes took 4.7 to 5.0 cores, against 4.3 to 4.6 in v0.5.0 and [a roofline of about 2.5](steady-load.md#roofline). **They now take 3.4 with 1M objects, by [skipping ticks](#every-second-tick), so a gap remains.**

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

## Every second tick

The rule for [many nodes](many-shards.md) also pays with six. All nodes switched each variant on or off at random every 200 ms, independently of the others, at the reference
rates with 1M objects on a 32-core VM. A run of 40 s resolves about 1.5% of the CPU time and of a mean latency. The host withheld 2.6 cores in the first run, and 0.2 in the others.

| Storage ticks of 8 ms instead of 4 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Storage nodes' CPU | -10% | -15% | -15% |
| Coordinators' CPU | -22% | -17% | -15% |
| Mean read | -11% | -6% | -5% |
| Share of the reads above 12 ms | -43% | -50% | -48% |
| Mean write | +4% | **+16%** | **+18%** |

That trades about 2.3 ms of a write for 0.7 cores and a shorter tail of reads. Reads are nearer to their SLO than writes, so it is kept from 100,000 operations/s. Below that,
cores are not scarce, and the longer tick would slow clients that wait for each write. Three further runs, with the variants below, took 10.2 to 10.4 cores at a p99 of 13 to 15 ms
for reads, 24 to 28 for writes and 25 to 29 for watchers. They had the gateways' longer helper interval for half of the time, which is worth 0.15 cores. **Writes now miss their target of 25 ms more often.**

| Other variant, by the same method | Effect |
|---|---|
| A worker keeps the first job that its own batch starts | None. On 4 saturated CPUs, reads were 6% shorter. |
| The receiver yields after it has started a job, which then need not be stolen | Writes 1 to 3% shorter, and up to 3% less CPU. That is 0.3 ms, so it was not kept. |
| Gateways tick 3 ms before the storage nodes instead of 2 | Writes 0 to 4% shorter. Not kept. |
| 6 wake-ups a tick instead of 16 | No less CPU, and writes 5 to 9% longer |
| 64 wake-ups; half the delay of a leader's log write | None |
| The receiver does not check for a saturated scheduler | At most 1% in the means. The method clips the windows with a collection, for which the check exists. |
| One helper of a gateway for each 1 ms of work instead of 0.5 | Gateways 5% less CPU, but 55 to 70% more reads above 12 ms |
| Profile-guided optimization, from all nodes of a run on separate machines. Two clusters side by side on 3 CPUs, two runs. | Gateways 2 to 3% less CPU, and storage nodes none, within a noise of 4%. A build takes 6 CPU-minutes. |

I expected the hand-offs between threads to be the loss. Neither of the first two variants saved measurable CPU: only fewer ticks do.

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
