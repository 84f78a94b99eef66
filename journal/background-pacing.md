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

## The duty cycle does not protect the log

At the reference load, 3 of 7 runs of 58e72b56 stalled writes: once for 4 s, and twice for 0.4 to 0.5 s. I logged every file operation, commit, apply and late timer above
8 ms, with the flushes, the compactions and the disk's counters. In four runs on an idle 32-core VM:

- Apart from the first second of each load, two had a write p99 above 40 ms. They had `fdatasync` calls of the log of 53 and 88 ms, during three and six flushes.
- No commit waited for a write buffer, Pebble reported no write stall, and no timer of the two probed nodes was more than 8 ms late. The page cache had under 150 MB of dirty data.
- The log writes 100 MB/s. Three flushes add 200 MB/s for 2 s, and the disk is then busy with cache flushes for 40 to 60% of the time instead of 20%.
- Deleting a surplus segment took 10 to 22 ms, within a write of the log.

A sync flushes the disk's whole cache. `sync_file_range` only moves data into that cache, so it does not slow a writer down. Once the writers exceed the disk's bandwidth,
each sync has more to flush than the one before. The VM's disk is shared, and its bandwidth varies.

**No traced run had the stall of 4 s, so its cause is inferred.** A model reproduces it. The data was in tmpfs, and the file system wrapper of all nodes shared one queue: each
`SyncTo` or sync adds the file's new bytes, the queue drains at 250 MB/s, and a sync sleeps until it is empty. With 1.5M objects, 25,000 writes/s and 30,000 reads/s for 22 s, one run each:

| Build | Write p50 | p99 | Longest | Worst second's read p99 | Longest sync |
|---|---|---|---|---|---|
| The duty cycle alone | 21.9 | 3,506 | 4,846 | 1,500 | 459 |
| The limits below, with a window that ends with the log's write | 11.0 | 40.4 | 78 | 32 | 31 |
| The window lasts twice as long (kept) | 11.6 | 39.6 | 89 | 30 | 21 |

The real stall had a write p99 of 3,255 ms, and worst seconds of 1,900 for reads and 4,000 for writes.

## Pacing by commits and by syncs

| Change | Reason | Its own effect |
|---|---|---|
| Flushes write 1.25 times the committed bytes plus 8 MiB/s, and so do compactions | A flush then cannot fall behind at any load, and needs no estimate of the disk | A flush lasts 3 to 7 s instead of 2. Not timed alone. |
| Each write of the log admits 256 KiB of background writes | A slow disk slows them, and the backlog is bounded | Not timed alone |
| Replicas start their flushes at 7/8 to 8/8 of the buffer size | A drain takes a core for 130 ms | Drains start in different seconds. `paced-drain.patch` was deleted unmeasured. |
| Files reach the disk in parts of 256 KiB instead of 512 | See below | |
| A deleted segment's blocks are freed in the background | | No later trace has such a deletion above 8 ms |

Work is urgent, and obeys only a larger window, if a caller waits for it, the buffers are three quarters full, the disk is low on space, or compactions are behind.

A test program had six logs, each syncing 64 KB every 4 ms, beside 90 MB/s of other writes on the real disk. Seven interleaved windows of 1.2 s, sync latency in ms:

| Other writes | p50 | p90 | p99 | Longest |
|---|---|---|---|---|
| None | 0.91 | 1.55 | 4.4 | 12 |
| 512 KiB at a time, in a third of the window | 1.01 | 2.01 | 8.4 | 30 |
| 4 MiB, evenly | 1.00 | 2.62 | 5.8 | 12 |
| 512 KiB, evenly | 0.96 | 2.03 | 4.7 | 12 |
| 128 KiB, evenly | 0.97 | 1.61 | 4.4 | 8 |

**The first version was worse than no change on a healthy disk.** It gave compactions that were not behind 20% of a core without a credit, so the fill left its compactions
to the measured load. Three alternating runs of `scripts/measure_load.py steady --duration 25`; the host withheld over a core in the first pair:

| Build | Storage cores | Write p50 | Write p99 | Of the median second |
|---|---|---|---|---|
| 815b2670 | 5.2, 4.7, 4.8 | 20.6, 10.3, 11.4 | 71, 27, 45 | 47, 22, 24 |
| 941f5106 | 5.0, 5.1, 5.0 | 16.4, 14.5, 12.5 | 68, 211, 54 | 36, 30, 28 |

Its second run had a sync of 299 ms in a second with 13 MB of background writes. Pacing cannot hide a disk that stalls by itself.

With the credit restored, in two alternating pairs of the same command, without withheld CPU:

| Build | Storage cores | Read p99 | Write p50 | Write p99 | Worst second after the first |
|---|---|---|---|---|---|
| 815b2670 | 4.9, 5.2 | 22.5, 28.3 | 13.4, 15.3 | 37.7, 78.6 | 55, 190 |
| With the pacing | 5.1, 5.0 | 18.0, 20.2 | 11.9, 11.5 | 27.5, 31.1 | 34, 43 |

In the old build's two worst seconds, the real disk wrote 405 and 483 MB, and spent 72 and 83% of the time in cache flushes.

**A window for each sync starved snapshots on a disk with slow syncs**, because they bypass the log. With 30 ms added to each `fdatasync`, the rebuild of 250 MB took 32 s,
against 10 s in v0.5.0. Urgent work now also gets 160 MiB/s, and the rebuild takes 6 s. The runs above precede that change.

## Snapshots

A node that lost its disk fetched all its shards at once, at 64 MiB/s each. They now share 128 MiB/s. That lengthens the repair of a
node with more than two shards. Its effect on latency was not timed alone.
