# The cost of writes and reads on storage nodes

## Problem

Above the engine, the reference load has a budget of 1.6 cores for protocol logic and peer encoding, 0.4 for allocation and collection, and 0.4 for the
Raft log. The suspects were the ten copies of each value, the hand-offs between goroutines, and the hint and the rename that follow each log write.

All figures are sums over six storage nodes on separate machines: 25,000 writes/s, 150,000 reads/s, 1M objects, a 15 s profile of one 40 s run. The hosts stole up to
1.5 cores from a machine, so only the figures of single functions are reliable.

## Roofline

| Work | Rate | Unit cost | Cores |
|---|---|---|---|
| One copy of every written value | 32 MB/s | 5 GB/s, assumed | 0.006 |
| Encoding of all messages | 310 MB/s | The same | 0.06 |
| Cache lookups, one at a time | 250,000/s | 1.6 µs for two waits for memory, measured | 0.41 |
| One log write per node and tick | 1,200/s | 170 µs for `pwrite` and `fdatasync`, measured | 0.21 |
| Its rename and hints | 1,200/s | 60 µs and 20 µs, measured | 0.10 |

So the first guess was wrong: copies of written values hardly matter. Waits for memory and the number of log writes do.

## Changes

| Change | Before | After | Gain in cores |
|---|---|---|---|
| Overlap the lookups of a batch (`Store.TouchKeys`) | Lookups and checksums 0.58 | 0.33 to 0.39 | 0.2 |
| A leader's entries wait for the write that other leaders' appends cause | 2,050 and 2,040 writes/s; log 0.67 and 0.62 | 1,590 and 1,710; 0.60 and 0.51 | 0.07 to 0.12 |
| Rename without the `lstat` of `os.Rename` | 78 µs | 65 µs | 0.03 |
| No allocation for a cached read; reused decoding buffers; no second copy of a proposal | 3 allocations a read, and 2 a write on each replica | 0, and 1 | About 0.1, from the earlier profile; not run alone |

The leader's delay was a fixed 3 or 2.5 ms in these runs. It is now three quarters of a tick less the last write's duration, and ends at a follower's
acknowledgement. It did not cost latency: commits above 8 ms fell from 21% to 14%, and from 16% to 3% in a pair with unequal steal.

In the best run the log takes 0.51 cores, of which the rename is 0.10 and the hints 0.04. Allocation and collection take 0.38, the engine's included. The event loop
takes 1.2, with its socket writes and cache lookups. The log misses its budget because the appends of one tick arrive over 2 ms, which makes 1.4 writes a tick.

## The tail of writes

It is not in the log. With a tick, 0.05 to 0.2% of the log writes took over 8 ms, rotation, truncation, hint and rename included. A write takes 22 ms at the median, in three round trips
and two waits for a tick. Its p99 was 39 ms when the hosts stole at most 0.3 cores from a machine, and 38 to 69 ms in eight runs in which they stole 0.8 to 1.5. With 12M objects, p99 was 55 to 170 ms
in the first half of a run with a compaction, and 33 to 48 ms in the second. The likely cause is discard, which shares the serial apply with the writes and then cost more than they did.

## Tried or considered

| Idea | Result |
|---|---|
| At least 3 ms between two log writes | 2% fewer writes, and 2 ms more at the median |
| Gateways tick 3.75 or 4.4 ms before the rounds, instead of 2.5 | The same median, and a read p99 of 29 to 32 ms instead of 24 |
| Also touch the values of a batch | The touch costs what the checksum saves |
| Halve the rename by dropping `lstat` | It saved a sixth. The first call on a path pays for the cold caches, whichever it is. |
| Rename after the acknowledgement, or less often | Not built. A copy that lacks only the last write would pass; see `suspect-disks.md`. |
| `O_DIRECT` | Not built. A leader reads old entries on the loop, and relies on the page cache for that. |
| A follower applies on the goroutine of its log write | Not measured. Since the loop polls, all scheduling takes 0.25 to 0.35 cores, and feeds would wait for the sync. |
