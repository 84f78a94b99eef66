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

scan-admission.md continues the cost of a page with concurrent segments.

## Not built

Values in a log of their own, with Pebble as an index only. At 100,000 operations/s on a contended machine, Pebble's
memtable search was 23% of the storage nodes' time, and the whole engine 35% of the cluster's. The search would
remain, since it depends on the number of keys and not on their values. The estimate was 12% of the cluster's CPU, for
a new garbage collector and a new snapshot format.
