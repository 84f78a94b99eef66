# The cost of a backup, and the speed of a restore

## Problem

A base took 18 µs of CPU for each object in the command, against a target of 5 (200,000 objects/s on one core), and had no pace. A restore reached 89,000 objects/s
against a target of 200,000. On separate machines, the merge of a base of 12M objects with 16M changes had not ended after 4 minutes, and printed no progress.

All runs below have 1.5M objects of 3 KB, on a VM whose other cores were busy.

## The form of the values

The profile of a base showed zstd, its verification and the decoding of Snappy. Each option for a block of the file, for one object on one core:

| Option | Bytes | Encoding, µs | Decoding, µs |
|---|---|---|---|
| Decoded values with zstd (version 1), without the Snappy steps | 488 | 6.4 | 1.9 |
| Decoded values with S2 | 861 | 2.4 | 1.0 |
| Stored values with zstd | 706 | 4.0 | 1.1 |
| The same without entropy coding | 957 | 2.6 | 0.4 |
| Stored values with S2 | 1,003 | 1.2 | 0.3 |
| **Stored values as they are** | 1,257 | 0 | 0 |

Receiving, checking and writing an object takes 4 µs, so only the last option meets the target. It also keeps the gateway's checksum of each value from the shard to the restored shard.
Its cost is a file that is 2.6 times as large. Stored values with zstd would be the choice if storage mattered more than the second core.

Three alternate runs on 16 cores:

| | Before | After |
|---|---|---|
| A backup, CPU-seconds of the command | 30.9, 27.1, 27.3 | 6.7, 6.3, 5.8 |
| Its duration, s | 3.7, 3.4, 3.3 | 7.1, 7.0, 7.0 at the default pace; 3.3 to 4.4 in four runs without a pace |
| A restore, CPU-seconds of the command | 28.3, 24.1, 25.1 | 9.3, 8.5, 9.0 |
| Its duration, s | 13.9, 10.9, 11.6 | 12.0, 10.7, 10.7; a later run under the profiler took 15.0 |

That includes three small changes, which were not measured by themselves: buffers of the right size for the calls, one copy less of each reply, and a writer that verifies its own buffer instead of a pipe.

## The restore misses its target

The single gateway was a wrong guess: during the copy it used 0.6 cores, and its event loop 0.02. The storage nodes filled the rest of 12 cores at about 185,000 objects/s, on memory-backed files.

| Work of a storage node | µs for each version and replica |
|---|---|
| Zeroing pages that the new process touches first | 4.4 |
| Building the batch, with the index of pods | 3.1 |
| Committing it to the buffer and the cache | 3.0 |
| Flushes | 3.0 |
| The Raft log | 1.3 |
| Sorting the buffer | 1.2 |
| Network, decoding and the rest | 3 |

No item dominates, and all belong to the write path that moves use too. Around the copy, the check takes 1.0 s, the 57 moves of empty spans 1.1 to 1.5 s, and the verification 0.5 to 0.8 s.
Tables that each replica builds and ingests directly would remove the buffer, its sort and the flush. That was not built.

## Many changes after the base

The sorter cloned each change into a map, stopped reading while it wrote a run, and decoded all runs in the merge's goroutine. Segments held decoded values, which a restore had to compress.
Now segments hold stored values with zstd, runs are sorted and written in the background, and each source of the merge has a goroutine.

| `--verify-only` of the base and 2M uniformly random changes, on 2 cores | Before, with the new file format | After |
|---|---|---|
| Duration, s | 31.2 | 20.3, 20.0 |
| CPU-seconds | 47.5 | 38.0 |
| Size of the segments, GB | 1.0 | 1.4 |

On 16 cores the merge takes about 5 s of a restore of 18.6 s. Over half of the remaining CPU compresses, hashes and decodes the runs. Uncompressed runs would write 1.8 times the bytes to `TMPDIR`,
which a disk of 500 MB/s would not repay; that is an estimate. The case of 12M objects was not repeated.

## The pace

A base costs the cluster 6.3 µs for each object, mostly in copies and TCP. p99 of reads, writes and watchers in ms, at half the reference load on 8 cores, with no violation in any run:

| Series | Without a backup | With one |
|---|---|---|
| 256 MiB/s, twice the proportional pace | 20/28/31, 32/42/47 | 44/56/68 |
| 128 MiB/s | 29/37/40, 39/48/56, 33/41/47 | 54/64/78 |
| 128 MiB/s, after gains in the gateway and the storage engine | 73/71/84 directly after the start, 13/18/20, 21/29/33 | 23/30/34, 23/30/33 |

The default of 256 MiB/s is the lowest round pace that meets the target at the full size. It is safe only with idle CPU: the pacing of lists did not slow the backup while clients missed the SLO.
A pace that follows the latency of a probe read was considered. It was not built, because the noise between these runs exceeds the effect that would have to tune it.

## Index definitions

Each manifest and each segment has the operator's changes to the default indexes, so a restore needs no search for them. A restore adds them to those of the target, and a standby repeats the
difference between two segments. A failure is only a warning, since an index affects no answer.
