# Small savings at the reference load

## Problem

At the reference load with 4M objects, 238801ee took 10.4 cores against a target of 8 and [a roofline of 6.7](steady-load.md#roofline). **The changes below save under 0.1 cores by estimate, so the target is still missed.**
They were not measured separately at full size.

*Scaled* runs have one gateway, three storage nodes and 200,000 objects, at 0.16 of the rates on 3 or 4 CPUs of a shared Xeon VM. They take 2.1 to 2.5 cores, and do not resolve less than 5% of that.

## Changes

| Change | Before, at full size | Its own effect |
|---|---|---|
| A write buffer sorts integers that hold five bytes of each key | 0.07 cores | `BenchmarkAddRecords`: 359 ns a record instead of 506, with the merges |
| A drain prefetches its records | 0.07 cores | `BenchmarkCopyRecords`: 563 ns a record instead of 713 |

Not kept: 714bb114 computes the checksums of values and of the log, which take 0.40 cores, with AVX-512's carry-less multiplications. A value of about 1,150 bytes took 71 ns
instead of 158, and 570 instead of 740 from memory. That is assembly beside the standard library's routine, and the brief requires Go.

## Why reads miss the version cache

About 5,000 reads and writes a second missed it, at 55 µs each: 0.45 cores with the lookups of apply. **The data did not fit.** Three nodes had about 2.7 GB for a capacity of 2.82, and the other three
had 2.37 and almost no misses. A full cache evicted whenever more than 85% of it was current, even if some slabs were nearly empty. It now evicts only if it finds no slab below `evictionShare`.

Scaled, with data of 96% of the capacity, one run each. The current share includes the sixteenth that holds recent changes. The cores are from 12 to 100 samples.

| Rule | Current share | Misses/s | Cores for cleaning; for misses |
|---|---|---|---|
| Evict above 85% of the cache, two runs | 0.86 | 1,330; 1,200 | 0.01; 0.08 and 0.07 |
| **Clean slabs below 0.8** | 0.87 | 1,000 | 0.02; 0.09 |
| Below 0.85 | 0.90 | 910 | 0.03; 0.06 |
| Below 0.92 | 0.94 | 630 | 0.06; 0.04 |

I expected most superseded bytes in nearly empty slabs, and so a cheap gain. They are spread widely, and **cleaning costs what the misses save**. At half size, a limit of 0.9 took 0.20 cores in a storm,
against 0.03 before, and cleaning delays the apply of writes. The limit of 0.8 is kept for its simpler rule and fewer reads of the disk, and saves no CPU. Only a larger cache removes the misses.

## Profile-guided optimization

The profiles came from all nodes of a scaled steady load, and for three of the five pairs of runs also from a storm. The nodes took 2.19 cores with it and without it, in a range of 2.09 to 2.28.
Relative to the kernel and the assembly routines, Go code took about 6% less, which would be 3% of the total. That agrees with [earlier](gateway-cpu.md#what-failed) [trials](storage-cpu.md#every-second-tick).
A build takes 6 CPU-minutes, so no profile is committed.

## Not built

| Idea | At most, cores | Why not |
|---|---|---|
| Verify a read's value once in the gateway | 0.06 | The first check sends the read to another replica, and the second covers the time in the gateway's memory |
| Avoid the ACKs that a read of a socket sends | 0.12 | [`TCP_QUICKACK` does not prevent them](worker-dispatch.md#built-and-not-kept) |
| Avoid the clearing of socket buffers | 0.18 | The kernel clears each new page, and copies what it sends over loopback |
| Another congestion control | 0.03 | That is all of `bbr_main` |
| Read the clock once for each batch of calls | 0.03 | Too small to measure |
| Drain a buffer directly into tables, without a Pebble batch | 0.15 | It needs its own separation of values |

## The stall after a fill

The worst second of that run had a read p99 of 40 ms, and a longest request of 93. Around that time, compactions that follow the fill took about 0.5 cores, drains took up to 2.5 for 100 ms, and a gateway
collected garbage. At least 3 cores stayed idle in each 50 ms. That is a coincidence in one profile, and no stall of 0.1 s occurred, so [their cause](load-stalls.md) is still unknown.
