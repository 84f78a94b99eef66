# Pebble tuning for the MVCC store

## Problem

The targets were 15 CPU-µs per overwrite, 10 per uncached read and 1 per list row. The first version measured 42, 28
and 8.8. It ends at about 34 (25 with all keys cached), 24 and 4: **all three targets are missed.**

All numbers are CPU-µs from `BenchmarkLifeCycle` with 300,000 keys of 1 KB unless noted. The variants of one table ran
at the same time, once each, on a shared 32-core VM with a load average of 14 to 65. Differences under 10% are noise.

## First round

| Variant | Create | Overwrite | Zipf | Uncached read | Row |
|---|---|---|---|---|---|
| Start: 64 MB memtable, 8 KB blocks, L0 threshold 4, base level 256 MB | 30.7 | 42.3 | 36.0 | 27.6 | 8.8 |
| No value separation | 42.0 | 93.3 | 75.2 | 24.4 | 3.3 |
| 16 MB memtable | 34.1 | 45.6 | 49.9 | 31.4 | 11.9 |
| 32 KB blocks | 28.9 | 39.1 | 31.5 | 33.7 | 5.6 |
| L0 threshold 8 | 30.4 | 41.3 | 33.2 | 31.0 | 7.3 |
| No tombstone-density compactions | 31.6 | 41.8 | 35.4 | 27.3 | 7.1 |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 30.0 | 40.1 | 32.7 | 27.1 | 7.5 |

Wrong guess: a memtable that fits the CPU cache would be faster. The extra L0 files cost more than it saves.

The profile showed two avoidable costs. Pebble writes each block with two system calls through a 4 KB buffer, which
was almost half of a flush. And a scan switched blob files on nearly every row, because an iterator keeps five open.

## Second round: write buffer, and values read by blob file

| Variant | Create | Overwrite | Zipf | Uncached read | Row |
|---|---|---|---|---|---|
| Values read by blob file only | 31.4 | 41.8 | 37.7 | 26.2 | **4.5** |
| With `NewBufferedFS` (base of the rows below) | **27.4** | **36.4** | **32.3** | 24.7 | 4.4 |
| 4 KB blocks | 26.7 | 39.4 | 33.4 | 20.1 | 4.8 |
| 16 KB blocks | 27.7 | 37.2 | 32.9 | 27.5 | 3.5 |
| Blob reference depth 8 instead of 100 | 26.4 | 45.5 | 46.5 | 23.6 | 4.0 |
| Sync per 4 MB instead of 512 KB | 26.2 | 36.5 | 32.2 | 24.2 | 4.0 |
| Base level 2 GB | 27.7 | 35.8 | 34.5 | 22.6 | 4.0 |
| Base level 2 GB and L0 threshold 8 (kept) | 26.5 | 33.8 | 27.0 | 22.5 | 4.1 |

At 1.5M keys the kept pair gave 52.4 against 57.1 per overwrite. An L0 threshold of 16 raised an uncached read from 23
to 37. At 1.2M keys, turning tombstone-density compactions off gave 47.1 against 46.8, and 51.6 against 39.5 for Zipf
keys, so they stay on. The benchmark reports write stalls, and the runs with the kept settings had none.

## Skipping the memtable

The memtable search was 5.7 µs of a lookup. `flushFilter` skips it for keys without a recent append. Three pairs:

| | With | Without |
|---|---|---|
| Uncached read, memtable half full | 22.1, 25.4, 25.5 | 26.8, 33.2, 29.5 |
| Overwrite | 32.0, 38.6, 34.4 | 33.2, 39.4, 36.7 |
| Create | 23.7, 35.6, 26.2 | 26.2, 36.5, 27.0 |

Wrong guess: writes would gain the whole 5.7 µs. They gain 1 to 2, probably because the search had loaded the cache
lines that the insertion then needs. It is kept for the reads.

## What remains

A Zipf overwrite spends about 6 µs in the skiplist (version and later deletion), 5 in the lookup and 1 in the cache;
flush and compaction add about 5 and 3. An uncached read spends half its time on the blob block: a system call, an
allocation and a block cache insertion for 8 KB. Both are dominated by memory latency inside Pebble.

Not built:

- A cache of metadata without values would remove the lookup, but only on replicas without feeds, which do not need
  the previous value.
- Values in a log of their own, outside Pebble, would avoid two copies and the blob block. Snapshots would then have
  to carry that log, and it would need its own garbage collection.

## Compactions at 12M objects

The [write buffer](write-buffer.md) has since replaced the memtable and `flushFilter`, and [the value log](value-log.md) has been measured.
On six storage machines with 12M objects, compactions then were 26% of the CPU. The figures below are from `BenchmarkMix`, as in write-buffer.md.

| Change | Compaction, CPU-µs per write | Total |
|---|---|---|
| No tombstone-density compactions. They were 47 of 60 compactions for events, and 23 of 38 for pods. | Events 14.4 to 9.0; pods 11.1 to 8.4 | 80.4 to 70.9; 102.3 to 100.4 |
| Flushes of up to 128 MiB instead of 64 | Events 7.8 to 5.5; pods 9.0 to 4.9 | 62.3 to 65.8; 89.9 to 89.1. The slower merge, later replaced, took the gain. |
| The imported log and its index in files of their own, for 1M pods that have just moved | 4.9 to 2.5 | 33.5 to 29.2 |
| Log truncation flushes only a database that is not durable through the truncated index | Not timed alone | |
| Dropped: L0 threshold 16; base level 256 MB, in the case of the third row | 3.8; 4.2 | 32.1; 32.0 |
| Dropped: blocks of 4 KB; of 2 KB, for pods | 9.3; 11.0 against 8.4 | 101.6; 102.7 against 100.4 |

The earlier verdict for tombstone-density compactions came from a benchmark that discarded in a few large steps. A real shard discards all the time.
With the first, second and fourth row, compactions on the six machines fell from 59 to 16 CPU-seconds in 10 s. Moves were running only in the first of these profiles.

Not built: files of their own for each range of revisions of the appended log, so that history goes as whole files. Pebble compacts only the deepest
stack of L0 files, so files that nothing overlaps would stay in L0. The imported log has that problem once, and a manual compaction after its last change solves it.
