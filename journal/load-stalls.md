# Stalls under a steady load

## Problem

At the reference load, the first second missed the read SLO. Both v0.5.0 and later builds also had [slow writes at a fixed time after the fill](steady-load.md#after-the-pacing-of-flushes).

## Method

On a 32-core VM, the generator logged each slow request. Each episode of them was matched with a profile of the servers' CPUs, the disk's counters, the kernel stacks of blocked threads
and the nodes' logs. Twelve runs had 1.5M to 4M objects. **None had the stall of 0.5 s on a quiet host**, so the causes below are those of episodes of 40 to 400 ms.

| Episode | Evidence | State |
|---|---|---|
| The first 0.2 to 0.8 s | The tick rises from zero over 300 ms | [Shortened](#the-first-second) |
| Writes alone, for 50 ms | The same second in runs of one size. With 1M objects that is when the nodes have run for 33 s. | [Spread](#the-scrub) |
| Writes, for 40 ms, in a run on 4 CPUs | An `open` waits in `synchronize_rcu` | [Removed](#the-table-of-descriptors) |
| All requests, for seconds, in the first run on a new VM | Clearing new pages takes up to 0.9 cores more | The host supplies memory on demand |
| All requests | The host withholds over 2 cores | Outside kshard |
| Reads, for 40 to 100 ms, about every 12 s | Marking in the gateways, or idle servers when the generator's collection is due | Open. They are 0.02 to 0.3% of the reads. |

Wrong guesses:

- *The kernel's writeback.* Dirty pages expire after 600 s there.
- *Discards after deletions.* They took under 35 ms in the first second, and 1 ms in later ones.
- *BBR's probe of the round trip,* which limits a connection to four packets every 10 s. Such connections exist, but three runs with Reno on the nodes' sockets had the same episodes.

## The first second

The interval of the tick was smoothed over 150 ms, after a window of 50 ms. Without batching the cluster cannot carry the load, so it collected a backlog meanwhile.
The coordinators now report a step in the load within its window, and an interval below 1 ms jumps to its target once that is 4 ms. [An earlier trial](tick.md#failures-and-wrong-guesses) of that had gained nothing.

Nine starts of a load each, in three alternating clusters, with p99 of the first second in ms. That form jumped from any interval.

| | Reads | Writes | Slow requests mostly end after |
|---|---|---|---|
| Smoothed | 48 (24 to 110) | 59 (35 to 120) | 200 ms or more |
| With the jump | 27 (19 to 42) | 30 (25 to 35) | 100 ms |

**That overstates the gain**, because the host withheld more CPU from the smoothed clusters. Directly after a fill, quiet runs had 27 to 35 ms for reads without the jump, and 19 to 35 with it.
**The first second still misses the target of 12 ms, and often the SLO.** What delays its first 100 ms is unknown: no function stands out in its profile.

## The scrub

A pass starts every 30 s or later, and first makes a checkpoint of each database, which syncs several files and takes 10 to 40 ms. Small databases followed each other at once, on all
nodes together, and the syncs of the log waited behind them. Each database now waits for a random time of up to 0.6 s.

Six nodes with 12 shards on 5 CPUs, 750 writes/s, and a pass of only checkpoints and comparisons every 5 s. The passes alternated between the variants. Write p99 in ms:

| | The worst second of each pass | Its 5 s |
|---|---|---|
| At once | 15, 31, 47, 51, 41, 24, 20 | 11 to 28 |
| Spread | 10, 12, 12, 13, 18, 30, 10 | 8 to 12 |

A pass takes 0.3 s longer for each replica. That the scrub also caused the episodes with 4M objects is inferred. **The check at the reference load is void**: its host withheld 6 to 8.5 cores.

## The table of descriptors

Linux doubles the table during an `open`, and then waits for an RCU grace period. In a test program, descriptors 256 and 512 took 18 and 31 ms. The log opens each new segment within a write.
A node now grows the table to 8,192 entries when it starts. The effect on clients was not timed.
