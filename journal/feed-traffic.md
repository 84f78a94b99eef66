# What a feed need not send

## Problem and roofline

Storage nodes sent 455 MB/s at the reference load, and 352 MB/s once most types had one shard. Point reads are about 190 MB/s of that, replication 65 and
feeds 105: 47,000 events/s of 2.2 KB, since a gateway already receives an event once for all its topics. Previous values are nearly half of the feeds.

| Work for watches on five gateways, by profile | Cores | Lower bound |
|---|---|---|
| Verifying and decompressing two values for each event | 0.19 | The same |
| Allocating the encoded event | 0.11 | Zero for an event with one watcher |
| Matching, merging and queueing responses | 0.25 | |

## Changes

Separate machines, 1M objects, consecutive single runs of 42 s.

| Change | Before | After |
|---|---|---|
| Omit cached previous values: storage nodes send, MB/s | 352; 350 | 311; 311 |
| The same, first pair: cores of gateways and storage | 6.4 and 5.3 | 6.8 and 4.8 |
| Bounds for namespaces and types: p50 of a list and a count, ms (a read takes 10.5) | 22.4 and 22.8 | 14.2 and 15.4 |

The cache saves bytes and no CPU: it costs the gateways 0.13 cores, 0.08 more of garbage collection and 110 MB each. With 12M objects it will hit less often.
The gateway only states from which revision it caches. A replica that mirrored the cache would save no more bytes, and a lost update would corrupt its mirror.

An event with one watcher is decompressed directly into the connection's buffer. That was not measured alone.

**Bounds by scope, not by shard.** A busy shard always has a round under way, so a bound for the shard would help only idle ones. A scope's hash is declared like a key's, so the argument for
[point reads](validated-reads.md) holds unchanged, also across moves. Declaring costs the leaders 0.01 cores. Writes of v0.3.0 declare no scope, so a gateway's first revision under format 4 is a floor for all bounds.
A list still takes two round trips, because its shards must agree on the revision before they scan.

**A feed leaves a congested connection.** In one run, the connection from the leader of all events to one gateway carried less than their feed of about 20 MB/s. Write replies waited behind the feed,
for 20 s after half a minute, and 208 writes failed. Other connections of both machines were fast. A replica now ends such a feed. The slow connection did not recur, so only a unit test shows the effect.

## Not built

*One progress message for all shards of a node, and one for all demands.* These messages already share a packet for each node and tick. With one shard for most types there are almost no demands, and
heartbeats are about 3,900 of the storage nodes' 58,000 messages a second (computed from 1,560 feeds). Merging them would save under 0.1 MB/s and no packet, for two more message types. Replicas spend 0.02 cores on sending all updates.
