# Fill each source's gaps, and send an event once

## Problem

A watch that left its topic's buffer could fall behind for as long as the load lasted: 22 s while keys moved, 40 s with
`GOMAXPROCS=3`, and 200 s on a saturated link. Those runs have no profile, so the causes below are matched by their symptom. Each was reproduced in simulated time.

| Cause in v0.3.0 | Reproduction | v0.3.0 | Now |
|---|---|---|---|
| Any gap restarted the topic. Its feeds kept delivering events that the replay would read again, so catching up took twice the feed's bandwidth. | `TestWatchCatchesUpWithAQuarterOfTheLinkToSpare`: lag 14 s after a gap of 3 s | 12 s | Under 0.2 s |
| A batch covered all shards, and ended with its shortest reply. The rest was read again. With replies of one event, a simulated replay did not end in 60 s. | `TestReplayReadsEachEventOnce`: events read for 400 | 589 | 400 |
| A feed stayed on a frozen leader until 1.5 s of silence. | `TestWatchResumesWithTheWritesAfterItsLeaderFreezes`: delay after the writes resume | 1.1 s | Under 0.15 s |

By reading only: an urgent read that did not fit its 2 MiB waited among the lists, while later ones overtook it.

## Options

| Option | Verdict |
|---|---|
| Keep a backlog of 4 s for a watch that has been live (v0.3.0) | It closed a gap of 2 s on a link of 1.8 times the feed within 3 s, where v0.2.0 reached 13 s. Any longer gap still diverged, and more memory only moves that point. |
| Feeds that start at any revision, with credits | The replica would need a second history reader, and gateways the old path for format 3. Not built. |
| Gaps in each source, and no feeds while memory is short (kept) | It needs no new message. It replaces batches, their memory budget, read-ahead levels, the backlog and the restart of a log. |

The replica's acceptance of feeds during an election, and the higher weight of urgent reads in its scan queue, were not measured alone.

## On separate machines

The reference rates with 1M objects, single runs of 42 s on shared hosts, with no violation. The builds also have the tick and the new placement.

| Case | Write p99; slowest, ms | Watcher p99; slowest, ms |
|---|---|---|
| Steady, three runs | 42, 46, 50; 159 | 45, 48, 52; 162 |
| Leases and events move | 74; 215 | 72; 216 |
| `GOMAXPROCS=3` | 61; 173 | 62; 187 |

| The second in which a storage node is killed | 160 | 190; 230 |
| The three seconds after it returns | 250 | 260; 1,059 |

That slowest event was probably on a feed that had moved to the returning follower. A follower that is 250 ms behind now refuses new feeds, which was not run again there.

| Time until all watches are current, s | v0.3.0 | Now |
|---|---|---|
| After a gateway's pause of 10 s, without a limit on its link | 9 | 8; 15 while only the last second of a replay was unpaced |
| After 5 s without watches | Not run | About 2 |
| After all watches begin to relist | Over 30 | 25 |

No topic was suspended in these runs, so that step is measured only in simulated time.

## Wrong guesses

- *Fluctuating latency holds the bulk window at its minimum.* With round trips of 4 to 60 ms, 50 lists a second and no link limit,
  v0.2.0 closed a gap of 5 s at 26 MB/s within 4 s.
- *The feed is on a follower that lags.* A follower learns the leader's commit index from every message, and ends its feeds after 1.5 s.
- *Urgent reads should get 1.5 times the write rate, whatever the window.* Built, and dropped without a measurement: on a full link
  it bounds the rate but not the queue.

## The replay after a relist

The [pace](scale-watch-catch-up.md) protects an API server that queues events without bound, and it made a replay as long as its
relist. A client that has just listed the span has shown how fast it decodes those objects, so its replay may now run at that
speed. A gateway sees only some of the pages, but their counts give the client's position. The time that the client spent waiting
for pages is subtracted, up to two thirds of the total. This is tested in simulated time only.
- *A suspended topic can subscribe as soon as it has memory.* Its feeds then took the link from the gap and were suspended again, each time losing the updates under way. The lag stayed at 2 to 3 s. It now waits until it is within 0.5 s.
- *An evicted topic makes progress if each merge advances it.* With the simulation's limit of 2 KiB, it crossed a jump of 268M revisions a few hundred at a time, or delivered one event for each round of reads. An eviction now
  resets the estimated width of a read, and spares suspended topics while all events fit in 1 MiB.
