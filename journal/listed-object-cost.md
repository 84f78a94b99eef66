# The CPU time of a listed object

## Problem

A relist storm with 4M objects lists 20.6M objects of 3 KB, 1.2 KB as stored, in pages of 500. At 238801ee each cost the servers about 9 µs.
The aim was 4 µs. **It is missed:** the kept changes save about 0.4 µs in benchmarks, and have not been measured in a storm by themselves.

## Roofline

The measured column is from a profile of that storm on 16 cores, at about 230,000 objects/s. The limits are estimates for one core that copies 10 GB/s from memory.

| Step | At 238801ee, µs | Limit | What sets the limit |
|---|---|---|---|
| Scan, with counts and values that miss the cache | 3.0 | 0.7 | One step of Pebble's merging iterator, and one cache lookup |
| Verification on the replica | 0.4 | 0.15 | One read of the value from memory |
| Encoding and sending | 0.9 | 0.4 | The kernel clears new socket pages, and copies into them |
| Receiving | 1.0 | 0.2 | One copy |
| Checksum and decompression | 2.0 | 0.6 | A chain of 8 cycles for each Snappy element |
| Sending 3 KB to the client | 1.5 | 1.0 | The kernel again, which on loopback also runs the receiver's TCP |
| Sum | 8.8 | About 3 | |

## A decoder in assembly: not kept

`s2.Decode` branches on the kind and the length of each element. The decoder of commit 3981b2d8 makes one masked 64-byte move for either kind, so it
needs no slack behind its buffers and no separate loop for their ends. It requires AVX-512 with VBMI2. Other processors, and any block that it refuses, use `s2.Decode`.
The stored format is unchanged. **It was removed because the system is written in Go,** and an earlier form in Go had gained nothing ([worker-dispatch.md](worker-dispatch.md)).

Medians of three runs over 4,096 values on a shared Xeon, in µs. The pods are one object with four random changes each, which favors the branches of `s2.Decode`.

| Value | `s2.Decode` | Masked moves |
|---|---|---|
| The generator's, 3 KB on average | 1.97 | 0.87 |
| The generator's, 800 bytes | 0.58 | 0.33 |
| A pod as protobuf, 3.3 KB | 1.53 | 0.93 |
| A pod as JSON, 2.8 KB | 2.43 | 2.19 |
| 3 KB of zeros, in which every copy overlaps its source | 2.79 | **3.82** |

*Wrong guess:* that the masks would be the cost. Unmasked moves of 64 or twice 32 bytes, and no moves at all, were within 15% of them, and a branch on the length was slower.
The loop is bound by its instructions. Shortening it from about 38 to 30 raised the gain on the generator's values from about 1.6 to 2.2 times.

## The other changes

| Change | Benchmark | Before, ns | After |
|---|---|---|---|
| A page hashes and verifies each key once, and opens the block records only beyond its first block | `BenchmarkListPages` | 1,521, 1,448, 1,349 | 1,289, 1,306, 1,135 |
| The gateway prefetches the next value during decompression | `BenchmarkListedObject` | 2,593, 2,557, 2,546, 2,450 | 2,403, 2,347, 2,405, 2,236 |
| Not kept: the assembly decoder, with a prefetch inside it instead | The same | 1,524, 1,459, 1,405, 1,429 | 1,424, 1,381, 1,406, 1,423 |
| Not kept: the gateway does not clear a frame's buffer | `BenchmarkListPage`, with `GOGC=15` | 2,144, 2,073, 2,283 | 2,110, 2,190, 2,208 |
| Not kept: that, and the replica prefetches values while it encodes | The same | The same | 2,082, 2,172, 2,143 |

The last two only move the cache misses: from the clearing to the kernel's copy, and from the copy to the prefetch.

## In a storm

300,000 objects at 3% of the reference rates, with the servers on two cores. The runs alternated between 238801ee and that commit with the two kept changes **and the assembly decoder**. None had a violation.

| CPU-seconds | Before | After |
|---|---|---|
| Reading pages | 5.0, 4.6, 4.4 | 3.8, 4.6, 4.5 |
| Encoding responses | 4.1, 4.3, 4.3 | 2.1, 2.3, 2.5 |
| All steps of the roofline, with the socket writes of other responses | 18.8, 18.2, 18.3 | 14.8, 17.0, 16.7 |
| The last watch is current after, s | 21.8, 24.0, 22.8 | 16.7, 23.3, 22.3 |

Most of the gain is the decoder's. That of the scan is within the noise there.

## Not tried

[page-path.md](page-path.md) has the later changes.

| Option | Estimated gain, µs |
|---|---|
| The replica writes values to the socket from its cache, without the copy on its event loop. A stalled peer would retain cache slabs. | 0.2 |
| Pooled frame buffers. Responses and prefetched pages alias them, so they need reference counts. | Up to 0.4 |
| An ordered index in the value cache, so that a page needs no Pebble iterator | 1.5 |
