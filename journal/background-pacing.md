# Spread flushes and compactions over time

## Problem

At 95,000 to 120,000 operations/s the cluster used 5 to 6.4 of its 8 cores and read p50 was 7 to 14 ms, yet p99 was
anywhere from 16 to 400 ms. The slow reads came in episodes of 0.3 to 1.5 s. I logged every slow fsync, apply, loop batch,
flush and compaction with its time. The four largest episodes of that run each contained three or more flushes: the replicas of a shard
receive the same writes, so their memtables fill at the same moment, and each flush takes more than a core for 200 to 500 ms.

## Options

Reference mix, 1M objects, 8 cores of a 32-core VM. Read p99 in ms.

| Option | Result |
|---|---|
| `SCHED_IDLE` for the threads of flushes and compactions | 138 against 86 without, at 110,000/s |
| A 50 ms scheduler slice for them, or nice 10 with a 20 ms slice | 638 and 302 |
| A 0.3 ms slice for all threads | 100 |
| Memtables of different sizes on each replica | Not built. The flushes would still overlap at times, and compactions would stay. |
| A duty cycle in the file system wrapper: 2 ms of work, 8 ms of pause (kept) | Below |

The first three rows are one run, with windows of 3 s in random order. I expected a low priority to be the clean answer. My
guess at why it fails, not confirmed, is that a descheduled thread still holds Pebble's mutex or a Go processor.

| Pair of runs | Without | With |
|---|---|---|
| 120,000/s, 25 s | 50.3 | 21.6 |
| 115,000/s, 17 s | 38.3 | 18.0 |
| 115,000/s, 17 s | 78.1 | 21.8 |
| 120,000/s, the host took 51 CPU-seconds | 216 | 55.8 |
| 115,000/s, the host took 109 CPU-seconds | 150 | 138 |

It used up to 0.2 cores more in four of those pairs, and 0.35 fewer in the first. A flush now lasts about 1.3 s.

## Why it cannot cause a backlog

Pauses draw on a credit of 30% of the elapsed time, at most 3 s. Continuous work, as in a bulk load, therefore keeps 70% of
its speed. I first planned to read Pebble's L0 depth and stop pacing under pressure; the credit needs no such signal.

## Snapshots

A node that lost its disk fetched all its shards at once, at 64 MiB/s each. They now share 128 MiB/s. That lengthens the repair of a
node with more than two shards. Its effect on latency was not timed alone.
