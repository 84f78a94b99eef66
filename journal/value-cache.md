# Keep the cache of latest versions useful

## Problem

A cache miss costs 20 to 60 µs in Pebble, on all three replicas for a write, against 1 µs for a hit. In a profile after a
restart, misses were a third of the storage nodes' time. Three things caused misses although the data would have fitted:

- The cache was a first-in first-out queue of slabs. Lease renewals filled it with superseded versions, and pushed out
  current ones.
- Each move dropped every entry of both shards.
- Lists never looked at it.

## Changes

| Change | Its own effect |
|---|---|
| While half of the slabs' bytes are superseded, copy the current entries of the oldest slab forward | 1,000 keys survive 200,000 overwrites of ten others in a unit test; before, none did. Not timed alone. |
| A move voids only its span, through a list of cleared spans that each hit checks | Not timed alone. |
| A page takes values from the cache when the revision matches | Not timed alone. With it, a page of 5,000 pods took 52 ms, against 87 ms in an earlier run on a similarly loaded machine. |
| Reuse the 1 MiB buffers of replies, instead of growing a new one for each | 52 to 45 ms a page, one run each. |
| Limit garbage to 256 MiB between collections, instead of the size of the live heap | The caches hold no pointers, so marking them is free, and the default doubled the resident memory. Not timed alone. |

Later I switched these off one at a time, in the reference mix at 115,000 operations/s with 1M objects on 8 cores, by the method
of [pacing.md](pacing.md). Runs in which the host took over 100 CPU-seconds are marked with an asterisk.

| Variant | Cores | Read p99, ms | With the change: cores, p99 |
|---|---|---|---|
| Pages ignore the cache | 5.70, 5.79 | 27.7, 20.3 | 5.43, 5.56; 18.6, 17.8 |
| `GOGC=100` | 5.54, 5.66 | 23.2, 18.5 | The same |
| No cleaning of slabs, 17 s | 6.51, 6.07*, 5.62 | 51.4, 34.1*, 18.9 | 5.48, 6.55*, 5.80; 18.0, 138*, 21.8 |
| Marks of discarded changes read again after each compaction, 17 s | 5.34, 6.45*, 5.56 | 17.8, 47.7*, 18.5 | The same |
| Added: huge pages for the heap and the memtables, 17 s | 4.85, 5.52*, 5.64 | 17.2, 22.7*, 20.6 | The same |

None is outside the noise. The cache never filled in these runs, so they cannot show what cleaning is for, and they have no
move. Huge pages saved 0.2 and 0.6 cores in the undisturbed runs, and 0.1 and 0.3 in two other pairs, but Go has no way to request them for its heap; the
experiment scanned `/proc/self/maps`. They are left to the system's `transparent_hugepage` setting.

scan-admission.md continues the cost of a page with concurrent segments.

## Not built

Values in a log of their own, with Pebble as an index only. At 100,000 operations/s on a contended machine, Pebble's
memtable search was 23% of the storage nodes' time, and the whole engine 35% of the cluster's. The search would
remain, since it depends on the number of keys and not on their values. The estimate was 12% of the cluster's CPU, for
a new garbage collector and a new snapshot format.

It was built later: [value-log.md](value-log.md).

## At 12M objects

Read misses were 15 to 17% of the CPU of six storage machines whose caches had room for their data. The balancer had moved most keys, and imports bypassed the cache.
CPU-µs per write of pods with its 4.4 reads, from `BenchmarkMix`, as in [write-buffer.md](write-buffer.md):

| Change | Its own effect |
|---|---|
| Imported versions enter the cache unless it is evicting | 59.0 to 32.5 for 1M pods that have just moved |
| A sweep removes the entries of a span that has moved away, so they go before older current ones | Not timed alone |
| Clean the emptiest slab instead of the oldest, also whenever the cache is full | With a cache half the size of the data, Pebble's part of the lookups went from 35.3 to 31.5 |
| One array with linear probing instead of a Go map | Cache lookups from 11.2 to 8.7. A hit still misses the CPU caches about three times. |
| Discard raises its marks in place, without copying or sorting them | That step from 2.8 to 1.6, and from 3.9 to 1.7 for events |

The value cache now has three quarters of `--cache-size` instead of two thirds, since a value in the block cache is a second copy. That was not timed.

[resident-cache.md](resident-cache.md) replaces this cache with one that can hold every key.
