# Pace pages at the storage node

## Problem

On separate machines with 12M objects, 2,994 of 3,000 watches were current 260 s after they began to relist, and write p99 was 260 ms.
A closer reading of that run corrects both figures.

- The six were the three lists of all pods, which expired at the run's shortened retention, and three watches of events that were still replaying.
- Two of the 18 intervals had a write p99 of 2.5 and 4.1 s, and the latter preceded the storm. The others had 59 to 200 ms.

## Roofline

Each type has three type-wide watches, so the storm reads 36M objects, or 45 GB as stored. The generator gives all three watches of a type to one gateway.
The one with the pods receives about 19 GB, and 27 MB/s of their changes for as long as that takes. If its link has 150 MB/s to spare, **the storm takes
at least 155 s**. A third of v0.2.0's 285 s would need 230 MB/s beside the load, which those links do not have.

A list alone is limited to one page for each tick, sequencer read and decoding, about 13 ms. Three such lists take 144 MB/s, so they fill that link anyway.
The sequencer read of a pinned page therefore stays: without it the header breaks P6, which `test/promises` checks.

## Reproduction

The reference layout on an idle 32-core AMD EPYC VM, each node in a network namespace. A user-space link between TUN devices gave each 150 MB/s in both
directions, first in first out, and a round trip of 2 ms. 1.8M objects, 0.4 of the reference rates, 3,000 watches. No request failed.
Before the storm, p99 was 12 ms for reads and 24 for writes. A gateway's link then had about 120 MB/s to spare, and the one with the pods needed
about 4.2 GB, or 35 s.

One run each, two for the first row. Percentiles are the median generator's over the whole run.

| Build | Last watch, s | Read p99 | Write p99 | Namespace list p99 |
|---|---|---|---|---|
| d93f4f5 | 44, 40 | 31, 31 | 98, 79 | 138, 142 |
| A: deeper prefetch, equal turns, replay at the client's speed | 43 | 29 | 100 | 186 |
| B: A, and each page goes to the least loaded replica | 43 | 34 | 82 | 147 |
| **B, and storage nodes pace their pages (kept)** | 45 | 30 | 50 | 273 |
| The same with steps of -12% and +2.5%, not -20% and +4% | 43 | 31 | 50 | 271 |
| The same with a tolerated round trip of 5 ms, not 8 | 43 | 29 | 47 | 191 |
| A, and the bulk window's baseline rises 16 times as slowly | 46 | 28 | 75 | 199 |
| The same with steps of -20% and +15%, not -40% and +30% | 46 | 25 | 74 | 199 |

**The storm already ran at about 80% of what the link allows, and no change shortened it.** The harm to writes arose at the senders. Each gateway bounds its own
requests, but five windows of 2 MB at one node are a queue of 67 ms. Pages went only to the two followers, so both acknowledgements of a write waited in such queues.
The gateways could not tell: each measured its baseline while the others kept the queue full. That of writes rose from 14 ms to between 22 and 32.

## Options

| Option | Verdict |
|---|---|
| Protect the gateways' baseline | The last two rows. The minimum windows alone fill the queue, and their sum grows with the number of gateways. |
| Bound the unacknowledged bytes of a node's bulk connections | A stalled peer would hold them, and the simulation has no TCP. Not built. |
| Pace replies by the node's round trips to the coordinators (kept) | It reuses the adaptive limit, and the probes share the packets of a tick. The tolerance is 8 ms because idle round trips on separate machines reach 7. |
| Let concurrent lists of a type share their scans | It would divide the generator's bytes by three. Real lists have different revisions and rotate over gateways, so little of that would remain. Not built. |

The cost: a namespace list of over 64 KiB is paced too, and its p99 during the storm rose from 140 ms to between 190 and 270. Writes still reach 70 to 80 ms in the storm's first 4 s, and
**reads miss the SLO**. In simulated time, one saturated link has a queue of 9 ms at p99 instead of 78, and carries 80% of its rate.

## The other changes

| Change | Its own effect |
|---|---|
| The least loaded replica, leader included | Write p99 100 to 82, which is within the first row's range. The other four gateways ended after 20 to 27 s instead of 23 to 32. |
| Up to eight prefetched pages, each one scan from the nearest known key | None on those links. In simulated time with scans of 31 ms, a client that takes 12 ms a page never waits; before, a page took 32 ms. Scans took 20 to 50 ms on separate machines. A page of 500 needs two scans instead of five. |
| Long lists get equal turns | Not isolated, and less code. The weights had [shown no gain](list-prefetch.md#the-relist-storm), but see the next section. |
| A replay keeps its client's speed after a slow list | Shown only in a unit test. The speed was capped at three times that of the list, even if this gateway had timed every page. On separate machines, leases had listed for 73 s and then replayed for 165. |

One list of 600,000 pods in pages of 5,000 took 6.4 to 7.0 s in every build, at 110 to 120 MB/s, which filled the link.

## Not solved: one machine

Three alternating runs of `scripts/measure-lists.sh storm` took 2.41, 2.35 and 2.33 s on d93f4f5, and 2.75, 2.54 and 2.37 s with all these changes. **So they may
cost 8% there.** The equal turns are the first suspect. On another such machine, daa2fc0 was slower than v0.3.0 in [two of three pairs](earlier-figures.md#lists-and-the-relist-storm).

The last 0.7 s follow the 99th percentile. In earlier traces they belonged to the three lists of all pods, which rotate irregularly over the gateways and so get no prefetching.
A page of 5,000 in the list of 4M pods takes 21 ms, against the 15 of a fully prefetched one. It rotates in the same way; that run was not profiled.

## Wrong guesses

- *The bulk window slows the storm.* It was 1.3 to 3 MB, and the queues showed that the senders' links were full. With pacing it grows to 13 MB, for the same rate.
- *The tick and the sequencer read set the end.* In the last phase the three lists received 116 to 122 MB/s.
- The first reproduction shared its cores with other jobs. It showed 25 ms a page and an idle window, and two runs could not be compared.
