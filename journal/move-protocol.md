# Driving moves

All times come from one 32-core VM with a load average of 35 to 75 from other jobs, unless another is given.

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

## Convergence under 15,000 writes/s

### Copy, then tail

The first copier scanned the span at one revision, and then read the change log with a point read per version.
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

### What the profiles showed

With the first copier, the source leader spent 0.10 s of 4 s in the export and the destination 0.53 s in the import.
Neither was busy: the copy waited for round trips. Half of the import (0.28 s) rewrote count pages. History arrives in
key order, so each chunk had deltas older than its block's last page, and all pages of the block were read and replaced.

### Options

1. Keep both phases and pipeline them (the table above). The scan leaves a backlog that must be read from disk, at more
   than the write rate.
2. Follow the writes during the scan. The scan's revision rises with each chunk, and the chunk also holds the new writes
   to the keys already scanned. These are milliseconds old, so the source leader keeps them in memory (64 MiB at most),
   and reads the change log only after an election or an overflow. Writes to the other keys lengthen the scan step and do
   not count toward the throttle, so the remainder shrinks by a fixed amount per chunk at any write rate.

Chose 2. The replicated progress record is unchanged, and losing the buffer costs only time.

### Each change and its gain

| Change | Measured |
|---|---|
| Keep out-of-order count deltas in the block record, and page them once | Import of event history: 54 and 56 to 19 and 20 CPU-µs per version, flushes and compactions included (`BenchmarkMoveHistory -keys 300000`). Export costs 2.5. |
| Index only the last deadline of a key in a chunk | No gain: 49 and 52 without it, 54 and 56 with it, both without the first change. |
| Option 2, three imports in flight, fixed 256 KiB scan steps | 23 MiB/s, and not finished under load, at load average 84 to 93. The source missed the SLO there before the move began. |
| Scan steps of what the throttle allows per export round trip, 1 MiB at most | The same at load average 86 to 91. At 29 to 35: 47 MiB/s, finished under load in 7.1 s, pause 24 ms, p99 20.6, 37.5 and 40.9 ms. The first copier was not run at that load, so the two rows' shares are unknown. |
| Recent versions enter the destination's cache, and recent creations skip the lookup | Not measured alone. |
| Fence at a lag of 15 ms, a limit that rises by 50 ms a second | Not measured alone. Before, any chunk that had reached the end within 500 ms allowed the fence. The longest pause of any run since was 48 ms. |
| Release: delete the whole deadline table and index the few other blocks again | With an hour of deadlines, 105 to 118 ms of blocked writes on the source fell to 0.6 to 0.8 ms (`BenchmarkClearDeadlines -keys 300000`). Runs with a TTL of seconds hid this. |
| Limit the span's writers after 10 s of an incomplete tail | Tested in simulated time only, with exports delayed by 400 ms. |

[earlier-figures.md](earlier-figures.md#moves-under-heavy-load) has the resulting figures. At 105,000 reads/s and 17,500 writes/s (load average 27 to 37) the moves
finished with pauses of 24 and 6 ms, but p99 was 116, 145 and 153 ms, and latency was high before they began.
The first three runs at 45,000 reads/s (load average 35 to 51) had read p99 39.8, 15.8 and 34.6 ms, and write p99 56.9, 39.8
and 47.7 ms.

### Suspects that were not the cause

- Rescanning the expired keys of an incoming span. Their deletes now arrive within milliseconds, and `ListExpired` was
  not among the 65 most expensive functions of a destination's profile.
- The three log records per imported version. The apply thread needs 8 µs per version in all, 5 of them in the memtable.
- Suspended compaction. With a compaction every 2 s and 15,000 writes/s, no write took over 36 ms from 2 s after the
  activation on, while the destination caught up (load average 25 to 33).

### Open

- A move adds 2 to 3 cores to the servers' 4 to 5. When other jobs left none free, p99 rose to 450 ms and more, and some
  watches fell 5 to 27 s behind. The throttle did not back off then; see
  [move-throttle.md](move-throttle.md).
- Two runs had one stall of 200 to 370 ms during a move. One coincided with a peak of I/O pressure; neither was traced.
- Releasing a span still blocks the source for about 125 ms if an hour of deadlines remains in more than four other
  blocks, as when one namespace of events moves.
- The longest history copied was 40 s of writes. The 17 minutes for a history of 30 minutes are an extrapolation.
