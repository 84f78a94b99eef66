# Keep every latest version in memory

## Problem

At the reference load with 12M objects, the storage engine of v0.3.0 took 9.4 of the 14.9 cores in the profiles of six storage machines, with moves under way. Its budget is 3.
Read misses were 2.2 cores, the lookups of apply 0.9, and compactions 1.7. The value cache had 7.2 GiB for about 8 GB of entries on machines of 32 GiB.
It also never knew that a key is absent, so each create searched Pebble on all three replicas.

## Roofline

The machines apply about 97,000 changes a second, expiries included, and answer 150,000 reads. A lookup needs two dependent loads from memory, which took 1 µs each there
in small pages. The first touch of a page costs 0.6 to 3.7 ms per MB, because the host backs memory on demand, and 100 MB of values reach files each second.
Lookups, one copy into memory and one into a file come to about 0.7 cores. The rest is the price of sorted files and of the change log's index.

## Options

| Option | Outcome |
|---|---|
| Only a larger cache | Leaves the creates, and fills by point reads |
| A flag "nothing was evicted" for each store | One eviction would bring all those searches back |
| An index slot for each evicted key | Exact and never full. But a reader that fills a key during its commit can take the slot of a colliding key, which then reads as absent. Not built. |
| **A Bloom filter of the evicted keys, renewed by a scan** | Kept. It only grows, so no race makes it wrong. |
| An ordered index in memory | Not built. Its insertions would cost about what lists take in all, 0.14 cores. |
| [A log-structured engine](log-engine.md) | Not finished |

## Results on separate machines

Cores over six storage machines, from their profiles. Each column is one run on hosts that took 1 to 3 cores from some machine. The last three discard history
(`min_retention` 20 s), which the first does not. Only the first has moves, so a part of its compactions is the old balancer's. No run had a violation.

| Work | v0.3.0 | Complete cache | Huge pages, prefetches, cheaper discard | All changes |
|---|---|---|---|---|
| Read misses | 2.23 | 0.02 | 0 | 0 |
| Lookups of apply | 0.87 | 0.19 | 0.05 | 0.05 |
| Cached reads and prefetches | 0.43 | 0.38 | 0.15 | 0.16 |
| Append and commit | 1.56 | 0.80 | 0.50 | 0.63 |
| Discard | | 0.69 | 0.22 | 0.16 |
| Sort and drain of the write buffers | 0.56 | 0.72 | 0.68 | 0.34 |
| Flushes, and all writes to files | 1.33 | 1.10 | 0.66 | 0.69 |
| Compactions | 1.71 | 0.72 | none ran | 0.19 |
| Scrub and comparisons | 0.05 | 0.40 | 0.44 | 0.23 |
| Lists, counts, expiry and the rest | 0.65 | 0.30 | 0.23 | 0.34 |
| **Engine** | **9.4** | **5.3** | **2.9** | **2.8** |
| Length of the profile, s | 15 | 15 | 15 | 80 |
| Storage processes over the whole run, with the changes to other parts | 17.1 | 9.8 | 6.9 | 6.3 |

The last column is built without cgo, as releases are, and counts the background merges under "the rest". No run lasted until Pebble rewrote blob files at a steady rate.

With `--memory-limit 10GiB`, the cache held about half of the data. The storage processes then took 9.6 cores and 6.7 GiB each, without discard, and p99 was 28 / 46 / 55 ms against 32 / 46 / 52.

## Each change

| Change | Its own effect |
|---|---|
| The cache gets 62% of 24 GiB instead of 40%, and answers for absent keys | Misses and lookups from 3.1 to 0.2 cores |
| Huge pages for the heap, on two of the six machines in one run | Their processes took 1.51 and 1.62 cores, and their peers 1.80, 1.79, 2.06 and 1.64 |
| The lookups of a batch prefetch their slots, then their entries | With huge pages, 0.57 to 0.20 cores. Huge pages alone saved about a sixth. |
| Discard writes a namespace's mark without reading it, and skips the search for finished segments | With huge pages, 0.69 to 0.22 cores. Huge pages alone saved about a quarter. |
| The block directory in contiguous memory; a segment's index built when it is sealed | With huge pages, append from 0.39 to 0.25 cores |
| The memory of drained batches is reused | Drain from 0.35 to 0.12 cores |
| Comparisons read values past the block cache | 0.39 to 0.23 cores; the builds also differ in cgo |
| A write buffer merges its large runs in the background | Commits above 5 ms of CPU in 700,000 writes: pods 88 to 6, events 347 to 207 |
| A replaced version stays linked to its successor | A recent event costs 5.5 to 6.1 µs instead of 19 to 21 |
| The count of an edge is remembered while its block has no create or delete | A repeated count costs 3 µs instead of 270 to 490 |
| L0 compacts at a depth of 8 instead of 4 | Half as many compactions, by construction. It has costs, below. |
| New slabs are faulted in outside the table's mutex | Not timed. Those faults had held some mutex for 1.2% of the time. |

One replica on an idle 32-core AMD EPYC without cgo, in CPU-µs, over three alternating runs. `BenchmarkMix` had `-keys 2000000 -writes 500000 -history 200000`,
`BenchmarkLifeCycle` had `-keys 300000`, and both had `-value-bytes 1200 -with-previous`.

| Operation | Before | After |
|---|---|---|
| Lease | 15.8 to 24.3 | 12.7 to 13.6 |
| Event | 39.9 to 46.9 | 32.2 to 33.7 |
| Pod with 4.4 reads | 23.5 to 28.4 | 18.8 to 19.7 |
| The same with half of the pods cached | 47.3 to 53.5 | 44.4 to 45.9 |
| Event with a cache of 32 MiB | 65.1 to 68.6 | 61.9 to 63.1 |
| Row of a list | 1.4 to 1.6 | 1.4 to 1.6 |
| **Worse:** first count of a span | 265 to 490 | 697 to 935 |
| **Worse:** event that has left the cache | 19.0 to 21.3 | 22.3 to 24.5 |
| **Worse:** overwrite of Zipf-distributed keys | 11.4 to 14.9 | 17.8 to 18.2 |
| **Worse:** disk of the events, MiB | 703 | 975 |

The last four are probably the price of the deeper L0; they were not isolated. At the reference load all lists and counts take 0.14 cores, less than the compactions that it saves.

## Wrong guesses

- **Huge pages had been dropped twice** for no gain on one machine ([value-cache.md](value-cache.md)). Gigabytes of entries under nested paging are a different case.
- **A prefetch instruction under a mutex** raised the lookups from 0.15 to 0.26 cores. The atomic instruction after it apparently waits for the page walk. The addresses are now collected first.
- **One mutex for each store** was enough under load, but not [during a load of the cache](warm-start.md).

## What remains

- A block split takes 7 ms of apply, about twice a second on a shard of events. It is 172 of the 207 slow commits above.
- Writes to files take 0.45 cores, probably for the first touch of page cache. Direct I/O would avoid that, but every restart and every move would then read from the disk.
- Partly live blob files were rewritten only after five minutes, which kept a nearly full disk full. They now have no minimum age, and a disk that is low on space tolerates 5% of garbage instead of 30%.
