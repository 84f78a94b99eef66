# Watches of a type on many shards

## Problem

An event of a split type waits until all shards of the type have reached its revision. Each gateway sent each lagging shard a demand, 16 nodes at a time,
and the shard ran a round for it. With 100 shards and 80 gateways that is 140,000 demands a second, and the limit of 16 alone takes 50 ms.

Figures are from `kshard-sim scale --charge-coordinators=false --shards 100 --gateways 80 run:1 split wide-watches:80 load:READS:WRITES run:1 measure:0.4`,
one deterministic run each. The first row predates the fix of the tick behind a relay, which made its writes about 5 ms faster.

## Decision

Each claim of a round lists the types that it writes, and the members keep a bound for each shard and type. One read of the sequencer then advances all idle feeds
of a gateway. Package `gateway/watch` has the argument.

| Event p99 in ms (write p99) | 150,000 reads/s, 25,000 writes/s | 150,000 and 500 | 1,000 and 1,000: no tick |
|---|---|---|---|
| Demands | 49 (23) | 85 (27) | 58 (6) |
| Bounds, read when a feed lags | 38 (28) | 42 (32) | |
| Also read in each tick after an event | 27 (27) | 32 (32) | 19 (13) |
| Also 5 to 10 ms apart without a tick | 28 (27) | 32 (30) | 16 (5) |

Bounds alone, before any other change, took p99 from 68 to 36 ms at 50,000 and 10,000, and the demands to zero. The events themselves still go from each shard to each gateway:
1.39M packets a second remain in the first column, of 2.01M. Two seconds after the loss of a zone, p99 is 28.

| Further change | Its own effect |
|---|---|
| The reads of bounds of one tick share a request | The first version raised each gateway's requests to the coordinators from 990 to 1,590 a second. A coordinator now sends 15,000 packets a second, and 4.0 MB/s. |
| The spacing without a tick | 66,000 to 15,000 packets a second from each coordinator. Demands took 7,600. |
| Continuous feeds are deleted | They made up to 16 nodes run a round in every tick. On 8 shards with 500 writes/s: 31,800 to 20,000 packets a second, at the same p99 of 15 ms. |

Real processes, one run each on 26 cores: 100 shards on 12 storage nodes, 80 gateways, 7,000 operations/s. Event p99 fell from 142 to 32 ms, and rounds from 5,500 to 1,100 a second.

## Rejected

- **One bound for each shard.** Writes of other types would make the shard look changed, so it would have to report each round to each gateway.
- **The table of key bounds.** It needs no new message. But it evicts an idle entry after about 5 s at 100,000 writes/s (calculated), and the feed then waits for a demand.
  Its keys also count as load, which would give one sequential writer a tick.
- **A round of its own for each move step.** The design needed that, because a replica may close the writes of a round before it applies the fence. Instead, a source reports no
  closed revision from the preparation on. That also holds for entries of v0.5.0 and delays no move. The moving span uses demands meanwhile.
- **`FeedUpdate.Through` as the closed revision.** It may lie inside a round. The hazard `feed-reports-closed-inside-round` shows the lost events.
- **Merging a type once, and fanning it out through gateways.** It would remove most of the remaining packets, but adds a hop and a failure mode. Not built.

## All watches of a type on one gateway

clientv3 sends an API server's watches of one type over one stream. 18,000 watches of single Secrets exceeded the 16,384 of a node with 512 MiB, and the error advised more gateways.

A watch of one key takes 1.7 to 2.0 KB, measured with the test's own records, and its feed 1.5 KB more. It was charged 4 KiB, although a gateway has at most about 7,500 feeds.
It is now charged 2 KiB, and feeds separately. The 18,000 watches fit, with a peak of 120 MiB, and the error names API servers if one stream holds most watches.

One stream still cannot exceed one gateway. Forwarding watches would not change that much, since the first gateway must keep each watch's ID and position.
