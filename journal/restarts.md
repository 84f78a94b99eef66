# Restarts, the end of a move, and a paused gateway

## Problem

The [full-size runs](reference-runs.md) missed their targets whenever something changed. A rolling restart had a p99 of 220 / 7,100 / 8,800 ms in its worst 10 s,
a returning machine cost 380 ms, the end of a large move stalled writes for a second, and the balancer moved up to 2.7 GB under the load.

## Causes, and each change's own gain

"Emulated" is one shared machine with 2M objects, a quarter of the reference writes, and a token bucket on each link. Those are single, noisy runs.

| Cause | Evidence | Change | Gain |
|---|---|---|---|
| Pebble's `Open` flushes an empty memtable, starts the compactions that are due, and waits for them. A stop had just cancelled them. | Nine of 12 restarted nodes answered no scan for 11 to 14 s, and the stalls began when they did. A goroutine dump of an `Open` showed the wait. | No compaction before the first flush | That wait took 1.2 s for 1.5 GB, and is gone |
| A catch-up kept 8 MiB in flight on the leader's link, which is 140 ms at 60 MB/s | The emulated link was full for 3 s | 512 KiB more than a current follower has in flight | Emulated: write p99 of the worst second 190 to 97 ms; the catch-up takes 6 s instead of 3. Simulated: a queue of 184 ms to under 25. |
| The sweep of a moved span's cache entries held one table's mutex almost continuously | All shards of the source's nodes stalled, even in their requests to the sequencer | One slab of each table, and then a pause of 4 ms | One reader during a sweep of 1M entries: 19,000 and 67,000 lookups/s to 960,000. The sweep takes 1.5 s instead of 0.2. |
| `--wait-until-safe` ignored cold caches | A node led 7 s after its start | It waits for them | Not measured alone |
| Keys left a node that was briefly low on space, or went to one that its own history was about to fill | The nodes had 12 to 14 GB free on average after the fill. The load adds about 4.7, and 8.6 is low. | Compactions get a minute, and the destination needs room for 5 minutes of writes | Only the planner's tests: no node ran low during the next reference load |
| With a saturated link, a gateway sent a read up to three times: to a replica, as a hedge, and to the leader | See below | A window that narrows with latency, and no hedge of a backlog | Simulated: 39,900 transfers for 12,000 reads to 14,300 |

The next rolling restart had 24 / 180 / 1,500 ms, and no storage node changed a route. Other changes of the same hours are in that build too.

## A paused gateway with a quarter of its link to spare

The roofline for all traffic is 30 s, since the backlog of 10 s passes at a third of the usual rate. Emulated, with a link of 23 MB/s:

| Build | Watches current after | Requests |
|---|---|---|
| Reads beyond 4,096 go to the leader | Not recorded | 90,000 failed, and writes still took 21 s at the end |
| They wait for a later batch, with 4,096 for each shard; no hedge while all replicas are slow | Not within 45 s; its streams ended | 340,000 reads failed |
| The window narrows above 250 ms | 11 s | Four of five reads were still hedged, and 32,000 timed out |
| It narrows above 100 ms, and a backlog gets no hedge (kept) | 7 s | Normal after 28 s; 387 reads timed out |

The cost, by reading: a gateway that is over 100 ms from all replicas has only 256 open reads for each shard. One run with a link of 4 MB/s still ended in the gateway's withdrawal.

## Wrong guesses

- *Status allowed a stop while a replica lagged.* It waited correctly, for 25 s.
- *Alternating between the tables ends the sweep's stall.* It gave 31,000 and 65,000 lookups/s. Only the pause helps.
- *An even fill would avoid the moves.* Even halves also run low on these disks, so the placement of a fill is unchanged.

## Open

- Two intervals of 10 s missed the target: one with a transfer of the events' leadership, and the next, in which a follower of that shard returned. Hosts withheld up to 1.7 cores of a machine then.
  The 1.5 s of events equal
  `maxApplyLag`, so a feed had probably moved to the cold follower, which then fell behind. A cold follower could refuse feeds.
- The cold start became [slower](warm-start.md#a-regression).
- The first second after a kill was not examined. A move is still [bound by its destination's link](move-throttle.md#events-and-leases-on-separate-machines).
