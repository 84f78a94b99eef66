# Balancing without an operator

## Problem

With 12M objects on 12 shards and six nodes, seven shards stayed empty, and the second largest type was moved onto the events shard.
Once all disks were low on space, 11 moves went back and forth.

- A move had to relieve a node, unless its shard exceeded a constant capacity ([balancer.md](balancer.md)). Twelve shards on six nodes form two
  replica sets, so one move evened out the nodes.
- Before the API servers start, the events and leases shards look idle.
- Shedding checked only that the destination was not low on space yet.

## Method

`model_test.go` in the balancer's package runs the planner in rounds of 3 s on the benchmark's keys: 12M objects of 1 KB, filled at 60,000/s, then the
reference rates. Moves copy 20 MB/s. Keys of a type are accessed uniformly and there is no history. Each row is one seed, without one change.
Ratios are the busiest shard over the mean.

| Fill order | Variant | After the fill: bytes; fullest node | After 5 minutes of load: requests, writes, bytes | Last move, into the load | Copied | Shards of events, leases |
|---|---|---|---|---|---|---|
| Random | All changes | 1.15; 6.2 GB | 1.14, 1.21, 1.23 | 72 s | 5.7 GB | 6, 6 |
| | Never busy | 6.68; 6.8 GB | 5.71, 3.64, 6.68 | None | 0 | 1, 1 |
| | No discount for mixing | 1.15; 6.0 GB | 1.11, 1.15, 1.20 | 111 s | 6.2 GB | 7, 7 |
| By key | All changes | 1.63; 6.1 GB | 1.13, 1.25, 1.19 | 99 s | 11.9 GB | 6, 7 |
| | Never busy | 2.07; 6.5 GB | 1.65, 2.67, 1.89 | 21 s | 3.9 GB | 2, 2 |
| | No discount for mixing | 1.48; 6.5 GB | 1.12, 1.14, 1.17 | 87 s | 10.0 GB | 8, 8 |
| | No redirection | 2.63; 7.5 GB | 1.15, 1.20, 1.23 | 156 s | 19.8 GB | 6, 6 |

## Decisions

**Capacity is the sum of the shards' apply time.** A threshold on each shard's own time would end the moves at whatever imbalance leaves the busiest
just below it. The sum hardly changes with a move. It is elapsed time, since protocol code has no CPU clock, so a machine that is short of CPU
inflates it. A floor of 5,000 requests/s keeps small clusters still there.

**A load in key order is redirected.** Its traffic is never steady, and copying cannot keep up with it. Splitting empty ranges in advance would need
a guess at the names. Redirection costs more routes, 101 against 57, and spreads the first type over more shards.

**A move may take half of the spare space.** Its destination then cannot become the next source.

## What failed

- Halving the score of a move that adds a shard to a type. Pods ended on 4 to 8 shards instead of 5 to 8, and 32 shards needed 93 to 97 moves instead
  of 69 to 79. Removed.
- Starting moves at 1.40 times the mean of writes. Sampling noise restarted them on 32 shards. It is 1.46.
- A discount of 0.1 instead of 0.5 for mixing. It separated nothing more: a discount ranks the free destinations, and the limits force the mix.
- Limiting every move to 256 MiB during a fill. In random order, halving a shard also halves its growth, so the limit applies only in key order.
- I designed for key order first, because I had misread `kshard-bench load`. It shuffles its chunks.

## On real processes

`kshard dev --shards 12 --storage-nodes 6`, single runs, no violation.

On a machine with a load average of 50 to 200, 1M objects (80% pods) were loaded at 6,000/s and then given a tenth of the reference rates. The fill made
28 moves and ended at 1.16 times the mean of keys. The load made 32 more within about 60 s, and ended at 1.15 for requests and 1.18 for writes. A busy source
returns disk space late: one held 302 MiB for 116 MiB of keys.

With the loader's shuffle disabled and one replica, 1.7M objects were loaded in key order in 92 s. Four redirections took 0.3 to 1.0 s each, and no shard ended above
627 MiB. Five more moves of 16 to 81 MB followed traffic that had already ended. The first such run found a fault that the model, with one plan per round, could not show:
the controller plans again after each move, and redirected the same load six times.

## On separate machines

One run with 12M objects, 12 shards and six 8-core storage machines, with the reference load for 90 s after a fill of 165 s. All shards were used, and the largest
had 1.25 times the mean of keys. Moves were still under way when the load ended, at about 10 to 45 MB/s each, and the SLO was missed. Two changes followed, after
the table above was measured:

- Half of the spare space was not margin enough. Both replica sets hovered around the threshold, as history grew and compactions ended, and shed to each other
  eight times in 50 s. A destination now needs room for 20% growth, and must not have shed recently.
- A move of 1.3 GB of pods occupied the shard that also held all leases for 69 s. The size at which a move's score halves is now 512 MiB instead of 2 GiB.
  In the model, at fills of 60,000/s and 100,000/s, that copies 5.1 and 8.4 GB instead of 5.7 and 9.9. With 128 MiB, the faster fill ended at 1.63 times the mean.
