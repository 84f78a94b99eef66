# A write buffer instead of Pebble's memtable

## Problem

In a profile of three storage nodes under the reference mix, skiplist insertions were 21% of the CPU. An event makes about eight
records in its life: a version, a tombstone, a deadline, the deletions of these three, and two copies of its block. Each insertion
compares about 30 keys, which lie between the values all over a 64 MB arena. Each replica also had memtables of its own, so 64
replicas took 1,124 MiB under a limit of 1 GiB.

## Options

| Option | Outcome |
|---|---|
| Defer the commit of several entries until a reader needs them | Not built. Discard, expiry and lists read every few entries, so the batches would stay small. |
| Ingest sorted tables | Pebble 2.1 cannot ingest blob files. |
| Transparent huge pages for the Go heap | 79.7 against 80.4 CPU-µs for events, and 97.7 against 100.4 for pods. Dropped. |
| The leader decides compares, and followers apply blindly | Not built. All lookups of apply are 7% of the CPU, a miss on the leader would delay the proposal, and it needs a new entry kind. |
| An own buffer, merged with Pebble by every reader | **Kept.** The stored bytes do not change, so it needs no migration. |

Pebble queues a batch that exceeds half a memtable as it is, without the skiplist. With a memtable of 256 KiB, every drained buffer takes that path.

## Each step

CPU-µs per write from `BenchmarkMix`, with the write's share of reads, expiry, discard, flushes and compactions. The flags are in
[earlier-figures.md](earlier-figures.md#storage-costs-1). Each figure is one run on a 32-core VM with a load average of 70 to 300.
The two sides of a row ran at the same time. Differences under 5% are noise.

| Step | Events | Pods |
|---|---|---|
| The buffer, with runs merged by binary search | 96.4 to 78.9 | 103.4 to 97.0 |
| Sixteen interleaved searches, to overlap their cache misses. **No gain**, dropped. | 79.5 to 80.4 | |
| Runs merged by offset-value codes | 61.3 to 50.6 for this row and the next; the merge alone 11.8 to 4.6 | |
| The Bloom filter omits the metadata tables | The commit alone 3.4 to 1.9 | |

Wrong guess: sorting in groups would be almost free. The first merge still missed the caches about seven times per record, and kept a third of
the skiplist's cost. Hiding the misses did not work. Avoiding them did.

## Together with the changes to compactions and the cache

[mvcc-pebble-tuning.md](mvcc-pebble-tuning.md) and [value-cache.md](value-cache.md) have those. The old and the new build of each pair ran at the same time.

| Measure | Before 045b0a7 | At 917bc58 |
|---|---|---|
| `BenchmarkMix`: leases | 35.3, 31.1, 31.3 | 24.2, 21.7, 22.3 |
| Events | 104.8, 98.5, 102.8 | 68.1, 60.9, 62.8 |
| Pods | 114.5, 106.4, 114.4 | 88.3, 84.1, 87.6 |
| Cores of three storage nodes: 500,000 objects, 400 MiB of caches, 8,000 writes/s and 24,000 reads/s. The builds also differ in their scans. | 2.85, 3.47 | 2.14, 2.19 |
| `BenchmarkLifeCycle`: create | 32.0, 27.6, 26.5 | 18.1, 17.7, 16.6 |
| **Worse:** uncached point read | 32.5, 29.2, 21.3 | 40.5, 38.5, 29.1 |
| **Worse:** row of a list | 5.0, 5.0, 3.8 | 8.6, 8.4, 5.0 |
| **Worse:** stored event | 33.6, 27.1, 25.0 | 45.3, 35.7, 30.8 |
| **Worse:** count | 470, 441, 296 | 801, 842, 476 |

The goal of half the CPU is missed. The last four rows read a store whose keys have all just been overwritten twice. Their extra time is inside Pebble, probably
because fewer compactions leave more of that history in L0. Turning tombstone-density compactions on again did not remove it. Averaged over `BenchmarkMix`,
the reads of 4M pods became cheaper: 37 against 45 µs per write.

Three alternating pairs at 12,500 writes/s and 75,000 reads/s gave no comparison: other jobs saturated the machine, and both builds failed requests.
After the same writes, expiries, discards and one cleared span, both builds had the same SHA-256 over all records, for each of the three types.

## What went wrong

- **Range deletions first bypassed the buffer**, after a synchronous drain. That put a whole drain into the source's apply at the end of each move.
  The buffer now holds them, and hides the older records.
- **`NewBatchWithSize` rounds up to a power of two.** A real node allocated 44 GB of batches for 21 GB of buffers.
- **Unflushed bytes are not in a disk's usage.** On disks of 512 MiB, `TestNearFullShardRefusesOnlyGrowth` often ended at 29.3% of free space where it
  needs 30%, because more data was flushed after the disk had filled. The buffers are now limited to a fortieth of the disk.
- **Pausing a drain for 1 ms after each 1,024 records** gave a read and write p99 of 40 and 64 ms against 42 and 72 ms, with `GOMAXPROCS=1`.
  That is within the noise, so it was dropped. The memtable had 57 and 117 ms in the same run.

## Memory

One pool limits the buffers of all replicas and flushes the largest. A node with 64 replicas, 800,000 objects and a limit of 1 GiB peaked at 878 MiB,
and at 840 MiB without cgo. A node with `GOMAXPROCS=1`, 1.5M objects and a limit of 3 GiB peaked at 2,072 MiB, against 1,996 MiB with the memtable.
