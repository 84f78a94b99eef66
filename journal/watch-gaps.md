# Close a watch's gap without reading new events twice

## Problem

At the reference load, with gateways on machines of their own, one watch was 9 to 16 s behind. No profile of it exists, so the
cause below is matched by its symptom.

A watcher below its topic's log reads history, and the log kept new events for only 1 to 2 s. If the gap took longer than that,
those events crossed the gateway's link a second time. The watch then caught up only if the link had room for twice its
feed. Those gateways received about 75 MB/s by estimate, over links of 95 to 150 MB/s.

## Change

For a watcher that has been live, the log keeps its backlog of up to 4 s, so only the gap is read. Its reads may also
exceed the [bulk window](bulk-window.md) by 2 MiB. The two were not measured apart.

`TestWatchReturnsToItsFeedOnANearlyFullLink` runs real nodes in simulated time, with a link of 1.8 times the feed and a gap of 2 s:

| After | 1 s | 2 s | 3 s | 12 s | 17 s |
|---|---|---|---|---|---|
| Lag of v0.2.0, s | 2.1 | 2.6 | 3.3 | 9.6 | 13.3 |
| Lag now, s | 2.2 | 2.5 | 0 | 0 | 0 |

A gap that takes over 4 s to read still diverges on such a link. Pausing the feed would cure that, but narrower watches share it.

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
