# MVCC layout: one Pebble key per write

## Problem

A write needs a version, a change that is findable by revision, by type and by namespace, a count that is exact at
old revisions, and sometimes a TTL record. Each is deleted later. Profiles put one random memtable insertion at 4.6 to
6.4 CPU-µs on the development machine (the skiplist misses the CPU caches at most levels), so the number of Pebble
keys per write is the design's main cost.

The alternatives below were rejected by estimate and not built. Only the chosen layout was measured.

## Change log

| Option | Extra keys per write | Verdict |
|---|---|---|
| One record per change, per type and per namespace | 3, and 3 deletions | triples the cost |
| One record per commit and scope | up to 2 with small commits or many namespaces | no gain at low load |
| One record per commit, and an index written per 4,096 changes | 1/commit size, plus scopes/4,096 | chosen |

The price is that a catch-up scans the open segment. Catch-up of a quiet namespace in a busy type took 0.14 to
0.4 ms with 300,000 keys and 0.5 ms with 1,200,000. One write per commit instead of 16 raised an overwrite from 32-39
to 42 CPU-µs.

Imports arrive in key order with arbitrary revisions, which packed records cannot absorb. They got a second log with
one record per change: 108,000 versions/s with 1 KB values, 134,000 with 16-byte values.

Clear cannot find a span's changes in packed records without reading the whole log. It records the span and a
generation instead, and readers skip the older changes: 6 ms for 1.5M keys, 7 ms for 4M.

## Metadata in the key

With value separation, metadata in the value would cost a blob read per compare. It is in the key's suffix instead,
and a change carries the suffix of the version that it replaced, so discarding reads no version. Reading the
previous value on a cache miss shows what this saves: 49 against 35 CPU-µs per uniform overwrite.

## Counts

| Option | Verdict |
|---|---|
| Current count minus the log since R | a 20-minute-old list replays millions of changes per page |
| A vector of all block counts per segment | an import changes every later vector, and old boundaries do not fit the new span |
| A cumulative count per block and revision | one key and one deletion per create, and an import rewrites all later ones |
| Deltas inside the block's record, moved to a page per 32 | chosen: the record is overwritten, so a flush keeps one copy |

4M keys: 0.6 ms at the latest revision. At a revision since which every block has changed, 7 to 8 ms (30 ms for the
first call), of which 70% is one seek per block. Blocks twice as large would halve that and double the edge scans
that every page pays, so they stay at 4,096.

## Deadlines

An index in exact deadline order makes Clear scan and delete every TTL key. Buckets of 268 ms in key order make it
one range deletion per bucket. An in-memory cursor skips the deletions of past expiries. Listing and deleting cost 22
CPU-µs per key, so 15,000 expiries/s take a third of a core. Expired keys that are not eligible, as on the
destination of a move, hold the cursor back and are scanned on every call.

## Checking

The model test compares two shards of two replicas with a map of full histories, through appends, imports at shared
and old revisions, moves, clears, partial discards and restarts. It also compares the replicas byte for byte. With
`-rapid.steps 60`, 1,500 sequences on the first version and 500 on the tuned one found no difference.
