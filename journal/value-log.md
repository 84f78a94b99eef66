# Values in a log of their own

## Problem

A value log had been rejected on an estimate from 1M objects. At 12M, writing blob files was 7% of the storage CPU, and reading them a similar share.

## Prototype

`experiments/value-log.patch` applies to ce85a21. Each drain of the [write buffer](write-buffer.md) appends its values to one file and syncs it, and Pebble
stores pointers of 17 bytes. A read is one `pread` and a checksum. After every eight files, a collector scans the pointers and moves the values of the
files that are less than half live. The prototype cannot reopen its files, and has no scrub.

CPU-µs per write from `BenchmarkMix`, with values of 1,200 bytes and a value cache half the size of the pods. The files were in memory. The two sides of a row ran
once, at the same time, on a loaded 32-core VM.

| Replica | Blob files | Value log | Of that, reads | Of that, drain, flush and compaction |
|---|---|---|---|---|
| 300,000 events | 53.9 | 57.5 | 0.3 and 0.3 | 15.4 and 20.6 |
| 1M pods | 74.0 | 61.5 | 37.8 and 27.6 | 10.2 and 10.6 |
| 4M pods, which are all pods of 12M objects | 78.4 | 70.4 | 36.9 and 27.0 | 13.3 and 17.2 |

The last column omits the system calls that write Pebble's files, which are 1 to 3 µs.

## Decision

Blob files stay. Wrong guess: the log would make writes cheaper. It does not, because the cost of a write follows its keys and not its bytes.
It saves about 10 µs of each read that misses the value cache, which makes it 10 to 17% better for a replica that is twice its cache, and 7% worse for events.

Nodes of the recommended size can cache their share of the reference load. Their misses came from moves, and [the cache](value-cache.md) now avoids those. For them the log
has nothing left to gain, and it would need a disk format with a migration, recovery, a scrub and the tracking of readers.
For data several times the size of memory it is the better design, and the place to continue.
