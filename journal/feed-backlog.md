# One read for the gap of a feed

## Problem

Each source of a feed read a gap on its own, and a gateway has 192 such reads open. With 80,000 key watches on one feed, 40 ms from its shard, a gap delayed
events by over 20 s ([N471](bugs/N471-unwatched-move-stalls-widened-feed.md), [N472](bugs/N472-unwatched-deletes-stall-widened-feed.md)). N471 has three earlier attempts with their numbers.

## Design

A feed has two revisions: `through`, which its subscription has reached, and `published`, which its sources follow. Demands, bounds, timeouts and source switches use the first, as before.
After a gap, a feed with 192 or more sources keeps its next events in a backlog, reads the gap for its whole span, and publishes both in order.

| Case | Result |
|---|---|
| Another gap, or more events than 1/16 of the watch buffer | The backlog discards its events and extends its gap, so that one read covers any number of gaps. |
| A new feed | It reads from the oldest revision of its sources that have been current. Older replays read on their own. |
| The read is refused, as after a compaction or a move | The sources get the rest of the gap. So the compaction of an unwatched event expires no watch. |
| More truncated replies in turn than the sources' own reads take round trips | The same. A gap with many unwatched events thus takes at most twice the round trips that it took before. |

## Options

Only the first was built.

| Option | Verdict |
|---|---|
| The backlog | Kept. Besides its events, a gap costs one pass over the sources. |
| Sources keep their gaps, and a read of the feed fills them | Each gap and each reply would change 80,000 inputs and merge their topics, and would have to cancel their own reads. |
| A backlog for every feed | A watch of a whole type would lose its concurrent reads, and the order of replays. |
| No buffer: the feed reads history until it has caught up | A feed with an event in each round trip would never return to its subscription. |

## Measurements

The scripts of N471 and N472 ran five nodes and their clients on three CPUs of a busy machine. Each figure is one run. "Before" is an earlier commit, not the parent.

| Script | Longest delay before | After | Gateway's peak memory before | After |
|---|---|---|---|---|
| Move of an unwatched namespace | 27.6 s | 0.6 s | 476 MiB | 405 MiB |
| Deletes of 40 values of 500 KB | 22.7 s | 0.7 s | 447 MiB | 510 MiB |

In a further run of the second script with each program, the gateway ended its streams with "the server is shutting down". The cause was not traced.

## Costs

- The gateway reads the unwatched events of a gap, and those of a discarded backlog twice.
- All watches of the feed wait for its read, including one that has just started. The reads are sequential, with up to 1 MiB each.
- The narrow feeds below `typeFeedThresholdBytes`, about 7,500, still read one gap each after a failover.
