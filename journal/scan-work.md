# Bound the work of scans, splits and surveys

Figures are from a 32-core VM at a load average of 70 to 100, unless noted.

## Scans

A scan stepped over every deleted key of its span. Counts and namespace lists had the highest priority in the storage
node's queue, in arrival order, so twelve such scans held all slots.

| Option | Verdict |
|---|---|
| An empty reply with a resume key | Needs a new message and a change of every caller, and the total cost stays. Not built. |
| Suspend the scan and queue it again | The same total cost, which then exceeds the gateway's timeout. Not built. |
| Skip each block whose count at the revision is zero (kept) | The counts exist already. They also skip the keys before a segment. |

Every later block that is read has a key for the page, so a reply can end after four blocks and still make progress. To
a gateway of v0.2.0 that looks like the byte limit. A history read ends after 2,048 changes.

1.5M expired events and one live one, through clientv3, on the same data directory, three runs each:

| | v0.2.0 | Now |
|---|---|---|
| 12 lists at once | 4,565, 2,542, 2,726 ms | 25, 20, 17 ms |
| A one-key list of another type meanwhile | 4,131, 2,530, 2,330 ms | 11, 7, 4 ms |

`BenchmarkScanPastDeletedKeys` (1M keys) has the skipping alone: 411 ms before, 2 ms now.

The queue is now fair by namespace or type. It charges the time in a slot, not a number of keys: that needs no counter in
the store, and also covers disk reads and Pebble's own tombstones. Its gain was not measured apart from the skipping. The
three priority classes and the pause after large scans are gone.

## Splits

A split visited every version of its block. A live version has its create revision, so the rebuild now seeks there. The
stored bytes are the same.

That does not help a key that is created and deleted a million times: each 4,096 creations rebuilt the same block, with all of
its count pages. From format version 3, creations count toward a block's size and such a key gets a block of its own. Each
log entry says which rule applies, since replicas must store the same bytes. A block that grew under the old rule still
stalls once.

`BenchmarkSplitOfManyVersions` times 4,097 creations with their split, in single runs: 1,003 ms before and 40 to 89 ms now
with 2M updates, and 969 ms before and 17 ms now with 2M creations and deletions.

## Key counts in status

The survey took two round trips for each type, was cancelled after 1 s and then discarded its work. It now counts small
types from pages of keys, outlives the status call, and status marks what is not current. With 3,000 types and the expired
events above, v0.2.0 reported 2 of 15,002 keys without a mark. Now all are reported, in 0.25 s.
