# Driving moves

All times come from one 32-core VM with a load average of 35 to 75 from other jobs.

## Problem

A move has seven steps on two shards and one decision in the catalog. The controller can die between any two, and
the operator's command must outlive both the terminal and the controller. Writes wait from the fence to the activation.

## How a command is stored

1. A queue of operations in the catalog, each with a status. The catalog had this first. The balancer must also never
   undo an operator's move, which needs a lasting rule. Queue and rules can disagree, and two queued operations on
   overlapping keys need an order.
2. Rules only. `move` writes a pin, `split` several, and a removal sets a flag. A planner compares them with the routing
   table and starts whatever move is missing. Progress is that same comparison, and cancelling deletes the unmet rules.

Chose 2. Retry after a failed move needs no code of its own: the rule is still unmet. The price is that a command never
fails after it was accepted. It waits, and prints why.

## How steps follow the catalog

Each move record maps to task keys: one while copying, and one per unfinished shard after the decision. A listener on
the catalog starts and cancels tasks to match. The first controller and a successor run the same code, and no activate or
unfence can be sent before the decision is published. The simulated test kills the controller at each of six steps, and
the same move ID completes every time.

The source's release waits for the activation (10 s at most), to keep its deletion out of the pause.

## The pause

Measured by the controller, from the fence request to the activation's reply. Events and leases, 3,000 watches, 18 moves
per row, medians in ms:

| Requests/s | Fence | Confirm | Commit | Activate | Pause: best, median, worst |
|---|---|---|---|---|---|
| 1,750 | 2.6 | 2.6 | 1.8 | 2.7 | 7, 11, 29 |
| 17,500 | 6.9 | 7.5 | 1.9 | 6.1 | 9, 22, 57 |

The pause is four replicated commits in sequence, and follows the shards' write latency. At the clients, the slowest write
to events in each run took 57, 19 and 66 ms at the lower rate, and 434, 45 and 67 ms at the higher. Types that did not
move were as slow (65, 29, 66; 436, 74, 71), so these are stalls of the shard or the machine. Two of the 17,500/s runs
missed the read SLO (p99 25.0 and 31.2 ms) and the third missed all three limits. During balancing, with several moves at
once on three nodes, the worst pause was 105 ms.

## How long a fenced source waits

First version: abort if the destination does not confirm in 500 ms. Under overload that threw away a copy of about 600 MiB.
Now the wait repeats, for up to 2 s, while the destination answers and its copied bytes grow. A dead destination still
costs under 1 s. A copy that stands still for 30 s with both leaders alive (a partition between the two shards) is
aborted too; the first version waited forever.

## Convergence under 15,000 writes/s: a miss

50,000 events of 3 KB with a 3 s TTL, moved between disjoint replica sets while being written. One run per cell, except
where a range is given.

| Copier | Copy rate at 15,000 writes/s | 5,000 writes/s | 15,000 writes/s |
|---|---|---|---|
| One 256 KiB chunk at a time: export, then import | 6 to 8 MiB/s (3 runs) | 31.6 s | not finished under load |
| Up to 5 imports in flight | 18 MiB/s | not run | not finished in 29 s of load |
| The same with 1 MiB chunks | 10 to 24 MiB/s (2 runs) | 4.9 s | caught up once after 25 s, and hit the 500 ms abort; once not under load |

I expected the 32 MiB/s throttle to be the limit. It was the latency of one export plus one replicated import per chunk.
The last two rows were experiments on a copy of `shard/move.go`. Client p99 in these runs ranged from 0.1 to 1.2 s with
either copier, so they do not show what the faster one costs other traffic.
