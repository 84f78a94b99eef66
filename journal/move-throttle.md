# Pipelined exports and a throttle that yields

## Problem

On separate machines a move under the peak load ran at 17 MB/s although 128 MiB/s was allowed. On one machine, moves
under heavy load often broke the SLO of other traffic.

## Method

`kshard dev` with 6 storage nodes and 2 gateways, on 14 CPUs that other jobs shared. This kernel has no netem, so a build
overlay delayed received messages by 1.25 ms and limited each connection to 150 MB/s. The pods of 400,000 objects moved
between disjoint nodes, with 128 MiB/s allowed. Old and new ran alternately. The load average is in brackets.

## Pipelining

The copier had one export of at most 1 MiB in flight, so reading, transfer and the round trip added up.

| Option | Verdict |
|---|---|
| Larger chunks | An import blocks the destination's writes for about 16 ms per MiB. Not built. |
| The source reads one chunk ahead | Still one round trip and one transfer per chunk. Not built. |
| Up to 8 requests for "the chunk after your last", each reply naming its start (kept) | Small chunks at any latency up to 62 ms. A mismatch restarts from the replicated progress. |

| Idle cluster, 170 MB | Seconds |
|---|---|
| One export at a time | 5.6 (35), 3.9 (29), 5.3 (31) |
| Pipelined | 2.7 (34), 2.9 (23), 2.9 (25) |

That is 58 to 63 MB/s, about what one apply thread imports at 20 µs per version. So 128 MiB/s is out of reach, and a
slower destination that also takes writes may have been the limit on the separate machines too.

The first version gave each queued export the timeout of a single one. A review found that a move from a slow disk then
never finished; 0fdd84b fixes that.

## The throttle

Each leader times an empty entry through its log every 20 ms. The rate rises by a step and falls by a factor. A fixed
latency limit would hold a move at its minimum on any slow network, so the limit is relative to the latency at the
minimum rate.

Two designs failed in the model of `move_throttle_test.go`:

- Learning the baseline only when the rate happened to be at its minimum. After a stall at the start, the scan's own
  latency kept the baseline high: 35 MiB/s where 20 saturates. It is now measured again every 5 s.
- Comparing each interval's peak with the baseline. Log-normal noise with a median of 15 ms and a p99 of 35 ms held the rate
  at 25 of 128 MiB/s. With the mean it is 80.

At 45,000 reads/s and 7,500 writes/s, with p99 over 12 s from the start of the move. "New" also has the changes of
[scale-overload.md](scale-overload.md).

| Build | Copy, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| Old | 5.2 (21), 3.9 (14), 4.2 (14) | 505, 35, 42 | 700, 51, 60 |
| New | 8.0 (18), 9.0 (13), 6.6 (11) | 34, 37, 38 | 49, 52, 53 |
| Old, an earlier series | 4.2 (14), 4.1 (24), 7.3 (29) | 255, 41, 1,686 | 310, 62, 1,711 |
| New with peaks, the same series | 11.8 (37), 10.4 (20), 11.1 (32) | 998, 141, 154 | 1,061, 245, 285 |

One more pair, with 600,000 objects and peaks, had a read p99 of 8,422 ms (old, 33) and 146 ms (new, 31). The old copier
caused refused requests there and in the run with 1,686 ms, and the new one never did.

Other jobs dominate these figures, and there was no run without a move. They show that a busy move now takes about twice
as long, and suggest that it avoids the worst cases. They do not show that the SLO holds.

## Open

- The copy of new writes is not throttled, so a span with 15,000 writes/s still costs their import.
- Only the leaders' commits are measured, not reads, watch deliveries or other shards on the followers' nodes.

## A higher tolerated latency

At the reference load a move ran at 13 MB/s on separate machines. Commits of over 12 ms are normal there, and that limit dated from when every point read waited for its leader.

The pods of 750,000 objects moved between nodes under 150,000 reads/s and 25,000 writes/s, with `kshard dev --shards 5 --storage-nodes 6 --gateways 3 --balancer=false`
and the generator on an otherwise idle 32-core VM. p99 covers only the move. Rates include the copy of new writes. The first two rows ran alternately.

| Throttle | MB/s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| 12 ms, +1 MiB/s per step, at most 32 MiB/s | 16, 28, 22 | 52, 14, 19 | 74, 24, 30 |
| 25 ms, +10% too, at most 64 MiB/s | 42, 49, 41 | 19, 18, 18 | 29, 28, 29 |

In the first run the host withheld 124 CPU-seconds. The three settings were not timed separately.

The ramp from 4 MiB/s and the recovery after a stall took about a third of each faster move. The scan therefore now starts at 16 MiB/s and slows by 20% instead of 30%.
That change has not been timed.

## Events and leases on separate machines

Leases and then events moved to one new shard under the reference rates, on six 8-core storage machines. Each row is one run on hosts that withheld 1 to 2.8
cores from one machine, so only large differences mean anything. Rates include the copy of new writes.

The roofline is the link of the destination's leader. At 50 MB/s it receives 50 and sends 100, besides about 55 of ordinary traffic, and these
machines send 50 to 200 MB/s. Importing takes half a core of the one apply thread.

| Objects | Variant | Leases, events, MB/s | Write p99 before the move, ms | Worst write p99 of 2 or 5 s during it, ms |
|---|---|---|---|---|
| 2.5M | As before | 36, 41 | 29 to 43 | 850 |
| 2.5M | A fixed 48 MiB/s, on the slowest hosts | 39, 27 | 110 to 200 | 4,400 |
| 1.5M | As before, with the common tick | 36, 36 | 39 to 93 | 620 |
| 1.5M | Flushes not paced, and 1 MiB instead of 3 of unapplied imports | 41, 44 | 58 to 87 | 150 |
| 1.5M | The same, and the destination's appends on the bulk connection | 30, 33 | 49 to 57 | 150 |

- A paced flush takes up to 3 s longer. In the third row the write buffers filled meanwhile, and three shards of one node waited 290 ms.
  Pacing now stops when they are three quarters full. That narrower rule, and the 1 MiB alone, were not timed separately.
- The bulk connection gained nothing, so it was not kept. A fixed rate was slower and far worse, so the throttle stays.
- 50 MB/s within the SLO was not reached. The writes that suffer are those of the destination's leader, which by then include the leases.
  Not tried: followers that fetch chunks from the source's followers, which would spread the traffic over three links but takes the copy out of the log.

## The cost of an import, and a limit of 192 MiB/s

In a profile of an unthrottled move of pods, the apply step took 42% of the storage nodes' CPU, compactions and flushes 26%, and exports with their checks 6%. Within the apply step,
the lookup of each key was 32%, the commit 25% and the pod index 20%. A chunk of the scan fills a gap, so one seek for the first stored key now replaces those lookups.

200,000 pods (256 MB) moved between two shards on the same three nodes. All nodes and the generator shared 3 CPUs of a busy host, which every run saturated, so no run reached either limit.
The load was 3,000 reads/s and 500 writes/s, and p99 covers 12 s. The builds ran alternately.

| Build | Idle copy, s | Copy under load, s | Write p99, ms |
|---|---|---|---|
| Before | 5.0, 7.0, 6.1 | 12.2, 7.1, 8.1, 9.6 | 67, 32, 34, 67 |
| One seek (kept) | Not timed | 6.6, 10.1, 7.9 | 41, 41, 58 |
| One seek, and 16 ms of the rate pending instead of 1 MiB (8e46be76) | 4.9, 4.0, 4.7 | 9.0, 9.3, 10.0, 8.3, 9.3 | 46, 53, 138, 128, 78 |

The larger window raised the latency of writes and gained nothing under load, so it was removed. It may still gain on free cores, where a full chunk is now replicated only after the preceding one has been applied.
**150 MB/s was not reached, and nothing was measured at full size.** The gain of the seek under load is within the noise.

Leads: the apply step sorts the write buffer's index (13% of it) and decompresses each pod for its index (15%). Other threads could do both. Ingesting sorted files would avoid most compactions.

## At the reference rates

### The window

With 1 MiB pending, a full chunk was replicated only after the preceding one had been applied. The window is now 20 ms of the throttle's rate. 400,000 events moved between disjoint nodes on
16 otherwise idle cores, under their own 7,500 writes/s, whose answers were not checked. The builds ran alternately, and the rates include the ramp of 2 s.

| Build | MB/s |
|---|---|
| 1 MiB pending | 83, 74, 73 |
| 20 ms pending, and batches of up to 2 MiB are reused (kept) | 105, 106, 107 |
| The same at a fixed 140 MiB/s, one run | 139 |

The reuse removed 0.25 µs per version from a profile. A radix sort of the write buffer's records saved 0.1 to 0.35 µs for 50 more lines, and was not kept.

### Roofline

A version of 1.3 KB costs each destination replica about 13 µs: 6 to apply, 3 to flush, 1 for the log, and the rest for messages and page faults. Each source replica spends 2.
150 MB/s is 117,000 versions a second, so it takes over 5 cores, and 70% of the apply thread. The reference load takes 11 of 16 cores, and its p99 leaves the SLO from about 12.5.
Moving work off the apply thread therefore gains nothing here. Ingesting sorted files might save 4 of the 13 µs, which is not enough either. Neither was built.

### Results

`scripts/measure_load.py move` on an otherwise idle 32-core VM, with the larger window. Each row is one run without a failure or a violation. Before the move, p99 was about 13 and 22 ms.
Except in the row marked, the load ended before the move, so the rate includes seconds without it, and p99 covers only the first 9 to 12 s.

| Variant | Events, MB/s | Read p99 | Write p99 |
|---|---|---|---|
| Starting at 32 MiB/s | 53, 40 | 68, 42 | 130, 71 |
| The same, exports and imports under `SCHED_IDLE` | 40 | 44 | 65 |
| The same without that, tolerating 15 ms | 43 | 48 | 70 |
| A fixed 140 MiB/s under `SCHED_IDLE` | 41 | 67 | 91 |
| A fixed 140 MiB/s, with the data in memory | 66 | 47 | 73 |
| Starting at 16 MiB/s after a measurement of the baseline; under load throughout | 34 | 59 | 110 |
| The same, tolerating 15 ms | 39 | 33 | 61 |
| A fixed 4 MiB/s during the load | Not meaningful | 29 | 43 |

**No variant held the SLO, not even the minimum rate,** to which the copy of new writes adds 10 MB/s. None was kept, so the throttle still starts at 16 MiB/s and tolerates 25 ms; that exact
combination did not run here. Leases moved only after the load, at 109 to 182 MB/s.

The limit of 192 MiB/s stays: no run came near it or near the former 64, so a lower limit would not have bound. Tolerating 15 ms helped in one of two runs, and would slow moves on separate
machines, whose commits take 10 to 20 ms.

Lead: a fixed 140 MiB/s copied no faster than the throttle. The throttle records its own limit as its usage, so it may rise far above the achieved rate, and then need several intervals before a backoff has any effect.

## What bounds a move

No change came of these measurements. **150 MB/s within the SLO is still missed.**

| Where | Measured |
|---|---|
| One machine at the reference load, one run, 3 cores withheld | The throttle stayed at 4 to 18 MB/s, and the copy at 15 to 25 with the new writes. Write p99 was 110 to 220 ms, after 50 before the move. The destination's apply step was busy for 26 to 50% of the time, which puts its limit near 50 MB/s. |
| 12 storage machines of 4 cores, four moves at once | Each copied 17 to 32 MB/s, with a write p99 of 81. The machines went from 1.3 to 1.9 busy cores to 1.8 to 3.0. Commits went from 4 to 11 ms, but the wait for the sequencer and for a round also went from 8 to 16, on every node. |
| `kshard-sim scale` with the [jitter of those machines](jitter.md), but no cost for a byte | 124 MB/s after 2 s, and still rising |
| A profile of an idle move of events on 3 CPUs | First accesses to memory took 44%. The apply steps took 26% with theirs, the sources' reads 8%, and the flushes 12%. |

So neither round trips nor the windows bound a move. One move is bound by the destination's apply step, which explains why a fixed 140 MiB/s copied no faster. Several are bound by cores, and by the
coordinators: their disk writes rose during the moves, probably because followers that import are late and commits then need the witnesses.

The lead above was wrong. In a model whose copy is limited to 50 MiB/s and starts to delay writes from 20, recording the achieved rate as the usage made writes late for 2.6 s instead of 1.1.
With noise alone it lowered the rate from 42 to 40 MiB/s. It was not kept.

Not built: the throttle sees neither the wait for the sequencer nor other moves, each of which raises the others' baseline.
