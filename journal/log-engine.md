# A log-structured engine instead of Pebble

## Problem

Pebble took 5.6 to 9.4 cores at the reference load, and the budget is 3. The alternative is an index in memory over append-only segments.
[experiments/log-engine](../experiments/log-engine/README.md) has a prototype, its method and all runs.

## Figures

CPU-µs for one replica with all values cached, unless noted. The first two columns come from the prototype's own comparison. The third comes from
[later benchmarks](resident-cache.md) of the same operations, with other sizes on another machine, so it compares only roughly.

| | Pebble in v0.3.0 | Prototype | Pebble with a complete cache |
|---|---|---|---|
| Lease, event, pod | 19, 53, 36 | 9, 14, 22 | 13, 33, 19 |
| Cached read | 0.6 | 1.4 | 0.3 |
| Stored event | 32 | 2.1 | 6 if recent, otherwise 24 |
| Count | 763 | 31 | 3 if repeated, otherwise 800 |
| Open with 4M keys, seconds | 0.07 | 5.4 to 6.2 | Unchanged, then [a load in the background](warm-start.md) |
| Row of a list from a cold disk, elapsed | 17 | 182 | Not measured |
| Cores of the engine at the reference load | 5.6 | 2.5 | 2.4 |
| The same with discard and the scrub | | It has no scrub, and never ran until a discard | 2.8 |

## Decision

Pebble stays. The prototype was to be finished if the engine still took over 3.5 cores after the cheaper changes, and it takes 2.8.
A complete log engine would be about 6,500 lines with a migration, since snapshots, checksums and move cursors are Pebble keys. Its index would have to fit in memory,
and one of its two cluster runs lost keys. It remains cheaper for events and for old history.
