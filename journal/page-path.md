# Pages off the event loops, and the scrub in a storm

## Problem

At 390,000 listed objects/s, a relist storm added 5.7 cores to the steady load, on CPUs that were 90% busy. [listed-object-cost.md](listed-object-cost.md) has
the roofline, about 3 µs for an object. Its profile has no large item besides decompression (1.16 cores) and the kernel. The changes here remove an estimated 0.4 cores, which is
**not measured at full size**.

## Kept

Each pair alternated three times on two CPUs of a shared Xeon.

| Change | Cores in that profile | Benchmark, ns for each key | Before | After |
|---|---|---|---|---|
| A page of 64 KiB or more is encoded on a goroutine | 0.19 | `BenchmarkListPage`, on the sender's loop | 741, 840, 735 | 11, 11, 11 |
| The goroutine that reads a page verifies it, while it is in the CPU's cache | 0.15 | The same, on the receiver's loop | 181, 188, 186 | 3, 2, 3 |
| Both | | The same, CPU time of both ends | 2,913, 3,161, 2,927 | 2,494, 2,651, 2,710 |
| After its first chunk, a response is decompressed into its frames | 0.07 | `BenchmarkListResponse`, without decompression | 691, 693, 713 | 591, 584, 573 |
| A missed read adds no value to the block cache, and blocks of values use pooled buffers | 0.11, and 0.08 in `malloc` | `BenchmarkMissedGet` | 21,925, 25,982, 24,198 | 19,103, 21,288, 22,917 |
| The same commit, which also prefetches all of a cache entry's key | | `BenchmarkListPages` | 1,251, 1,497, 1,532 | 1,198, 1,395, 1,488 |
| `CodeInt` appends in place | 0.30 | `BenchmarkCodePage`, encoding twice | 242, 240, 212 | 222, 196, 197 |
| `CodeInt` decodes a single byte directly | | The same, decoding | 224, 226, 227 | 214, 222, 223 |
| The size of a response prefetches the headers of its values | 0.04 | `BenchmarkListedObject`, that step | 163, 151, 166 | 106, 106, 95 |
| The scrub yields to scans | 0.19 | See the storm below | | |

- **Verification.** The reader only marks an intact page. The loop verifies any other as before, so an altered copy is refused and retried in the same place.
  The simulation has no reader, and always takes that path. The check during decompression stays: only it covers the time that a page waits in the gateway.
- **Encoding.** The goroutine that writes the socket could encode, but a stalled peer would then retain slabs of the value cache without a charge.
- **Frames.** Only the bytes of a value that exceed a frame pass through the transfer's buffer. A response with large values keeps the old path, which copies them once.
- **The scrub.** The bytes of a node's pages count toward its 32 MiB/s, but leave it a quarter. A comparison can thus retain its files four times as long,
  so a disk that is low on space does not yield.

## In a storm

120,000 objects at 1% of the reference rates, with all servers on one core. None had a violation.

| CPU-seconds | 8881b8c3 | eab9d3d1 |
|---|---|---|
| Encoding and verifying pages on a loop | 0.56, 0.71, 0.64 | 0.04, 0.01, 0.01 |
| Encoding pages | 0.58, 0.70, 0.72 | 0.59, 0.39, 0.56 |
| Verifying pages | 0.36, 0.35, 0.36 | 0.30, 0.30, 0.31 |
| The scrub | 0.40, 0.79, 1.05 | 0.21, 0.24, 0.59 |
| Copying from a transfer's buffer | 0.12, 0.10, 0.25 | 0.03, 0.08, 0.07 |
| Encoding all responses | 1.94, 2.02, 2.18 | 2.04, 2.06, 2.18 |
| Gateways and storage nodes | 19.2, 21.5, 22.4 | 19.6, 18.4, 22.0 |
| The last watch is current after, s | 14.1, 16.0, 16.6 | 13.8, 12.6, 16.3 |

The last three rows differ by less than their noise.

## Not kept

| Option | Result |
|---|---|
| The replica verifies a page that it has read ahead just before it sends it, so that the copy finds the values in a CPU cache | 2,584, 2,924, 2,445, 2,522 ns against 2,616, 2,474, 2,290, 2,438. *Wrong guess:* that the reads limit the copy. |
| Blocks of 4 KiB in level 0, and so in blob files. Pebble has one option for both. | Pages 1,629, 1,345, 1,567 ns, and missed reads 21,241, 19,618, 21,287: within the noise of 8 KiB |
| A scan filters the unsorted records of a write buffer instead of sorting them | Not built. Later readers and commits share that sort, so only its merge, 0.03 cores, is extra. |
| Missed reads share one Pebble iterator | Not built. At most 0.1 cores, since most seeks change files anyway, and an idle iterator retains deleted files. |

## Other codecs: measured only

Medians of five runs over 4,096 values, in µs. The pods are one object with four random insertions each. LZ4 is the block format of `github.com/pierrec/lz4/v4` 4.1.34.

| Codec | The generator's, 3,016 bytes: size | Encode | Decode | A pod as protobuf, 3,310 | Encode | Decode | A pod as JSON, 4,203 | Encode | Decode |
|---|---|---|---|---|---|---|---|---|---|
| `s2.EncodeSnappy`, as stored | 1,199 | 4.9 | 1.80 | 1,634 | 4.3 | 1.47 | 1,763 | 5.5 | 1.90 |
| `s2.EncodeSnappyBetter` | 1,180 | 9.8 | 1.90 | 1,638 | 7.8 | 1.40 | 1,712 | 13.7 | 2.09 |
| `s2.Encode` | 1,195 | 4.9 | 1.96 | 1,608 | 4.3 | 1.55 | 1,728 | 5.2 | 1.78 |
| MinLZ, level 1 | 1,179 | 5.0 | 1.62 | 1,610 | 4.5 | 1.33 | 1,698 | 5.2 | 1.49 |
| LZ4 | 1,215 | 7.6 | **1.00** | 1,628 | 8.6 | **0.85** | 1,764 | 11.0 | **1.34** |

With the generator's values, LZ4 would save about 0.5 of the storm's 1.16 cores of decompression, and add 0.1 to its 0.18 of compression. It needs a new codec byte, and so a format version.
