# Merging feeds into watches

## The problem

A watch over several shards must deliver every event once, in revision order, through lost messages, failover, moves and clients that stop reading. A gateway must also hold 30,000 idle watches for next to nothing, and deliver 1.25M events/s in the fan-out case, which leaves 800 ns of one event loop for each delivery.

All figures are from one 32-core VM that other builds and tests kept at a load average of 35 to 90. Latencies from it are upper bounds, and differences under about 30% are noise.

## Decisions

**Merge once per span, not once per watcher.** The first sketch gave each feed a buffer and each watcher a cursor per feed. Fifty type-wide watchers would then repeat the same eight-way merge. Instead a *topic* merges once, and its watchers share slices of one log. Only this design was built. `BenchmarkDelivery` (decoded update to sink):

| Watchers of the span | Other watches | Events per update | ns per delivery |
|---|---|---|---|
| 50 | 0 | 1 | 180 |
| 50 | 0 | 16 | 18 |
| 5 | 0 | 1 | 262 |
| 5 | 30,000 on single keys | 1 | 864 to 916 |

**One recovery mechanism.** A lost update could be repaired inside the feed, by reading the gap and queuing live updates meanwhile. That is a second catch-up path with its own memory bound and its own compaction case. Instead any gap restarts the topic's log, and watchers below it read history, exactly as a resumed or slow watcher does. Moves, failover, a dead shard that lets unmerged events pile up, and the replacement of a redundant feed all reduce to `skipTo`. To keep a gap from multiplying reads by the fan-out, the watchers of a topic share each history batch. [Gaps in each source](watch-gaps.md) have since replaced this.

**Pace relative to the write rate.** A fixed replay limit would never catch up with a type written faster than the limit. New events of the topic therefore add to a watcher's allowance.

**Progress falls back to single watches.** A response for the whole stream must be at or below every watch's position and at or above every event already sent, or clientv3 loses or replays events. With a stalled watch, a future watch, or busy watches on different shards, no such revision may exist. Holding events back would let one watch block others, so the stream then sends one response per watch.

**Bookmarks are off by default**, per prefix, and start one interval after a watch's creation. The API server forwards them to clients that did not allow bookmarks. Their effect on relists was not measured here.

## Tried

| Change | Result | Kept |
|---|---|---|
| Hash table for single-key spans, beside the interval treap | An event with 30,000 object watches: 7.66, 7.34, 6.89 µs before; 4.51, 4.63, 4.36 µs after | Yes |
| Deliver a topic with 8 or more watchers at most once per 8 ms (commit e4580c1) | At 150,000 deliveries/s, gateway cores 1.69, 1.81, 2.14 before; 1.55, 1.42, 2.08 after. The median delivery trailed the write's by 6.3, 5.1, 3.9 ms before; 10.4, 11.1, 7.9 ms after | No |

The guess behind the second was that batching would halve the cost, since socket writes were 28% of the gateway's profile and the event loop 20%. It did not: on a busy machine the front end already batches by being late. It may be worth another run on idle cores.

## Measured on processes

Two gateways, three storage nodes, 240,000 objects of 3 KB, pods on eight shards, every answer checked. etcd 3.7 ran as a single member.

| Case | kshard | etcd |
|---|---|---|
| 3,000 watches resume after 1 s away, p99 until caught up | 437, 836, 454 ms | 2,072, 1,007, 1,137 ms |
| Gateway CPU with 0 and with 3,000 idle watches | 0.02 and 0.02 cores | |
| 151,000 deliveries/s with `prev_kv`, and 3,000 writes/s | 1.5 gateway cores, 10 µs a delivery | |

1.25M deliveries/s was not run over sockets. At the cost above it needs about 12 cores, most of them in socket writes.

## Expiry of watches on absent objects

With compaction every 3 s, 26 to 47 of 3,000 resumed watches expired, against 2,235 on etcd. A build of the generator that printed them showed only watches on single keys, 118 of 119 on keys that did not exist. The other key existed at the expiry; whether it did at the watch's revision was not checked.

A key with a version at or below the watch's revision has all later ones, so the answer for it is exact. For an absent key, a create and a delete may both have been discarded, and only the namespace's mark is left. An exact answer needs a record for every key ever deleted. A hashed table of deletions would be bounded, but saturates at the rate at which events are deleted. Neither was built, since such a watch relists one key.

## From the write to the watcher

An event trailed its write by 3 ms on one machine. Two of three feeds were on followers, which learn of a commit up to a
round late. A topic on several shards then sent a demand, at most every 5 ms, through a follower to the leader and back.

Active feeds now move to the leader, and a feed with many demands gets the closed revision after every round. Those updates
share packets with the round's replies. The table gives the median from write to watcher minus the median write, in ms, at
7,000 operations/s on four shards; alternating runs at a load average of 20 to 49.

| Build | No added delay | 1.25 ms added each way | Socket writes/s between nodes, no delay |
|---|---|---|---|
| Before (d72bdf2) | 3.0, 2.9, 3.3 | 6.2, 7.6, 5.8 | 23,000, 24,100, 23,200 |
| Both changes (kept) | 0.8, 1.0, 0.9 | 2.9, 2.5, 2.9 | 20,800, 21,000, 20,400 |
| A later series: both | 1.2, 1.4, 1.3 | | 19,200, 17,700, 19,600 |
| Only the updates after every round | 3.5, 2.4, 3.7 | | 22,300, 22,700, 20,700 |
| Only the move to the leader | 1.9, 1.6, 1.5 | | 17,400, 20,700, 22,500 |

On 8 idle cores, watcher p99 minus write p99 was 1.2, 2.0 and 2.7 ms before, and 1.2, -0.1 and 0.7 ms after. At 42,000
operations/s, messages were 105,000, 98,000 and 107,000 a second before, and 102,000, 104,000 and 104,000 after. Socket writes
were 17,600, 8,000 and 20,400 before, and 13,400, 14,600 and 16,800 after; the second run before was starved of CPU.

What remains is inherent in the merge: an event waits for the next round of every other shard of its span. On 23 machines
(1300395, one run) the medians were 21.8 ms for a write and 29.4 ms to its watcher, and p99 was 54 and 67 ms.

Subscribing to the leader directly was not tried. A gateway that cannot reach it would stall for 1.5 s at each attempt.

## Fan-out

At 15,000 writes/s and 3,000 type-wide watches, the gateway's four workers are saturated. Socket writes are 43% of its CPU
time, most of it the loopback's delivery and wake-up of the reader. Copying events into frames is 16%, nearly all cache
misses on the source. The event loop is 11%, and decompression under 2%: events were already encoded once.

| Change | Deliveries/s per server core, before | After |
|---|---|---|
| Encode directly into frames and cache each event's size, together with the other changes up to 44489c9; 8 idle cores | 77,000, 82,000, 113,000 | 83,000, 99,000, 100,000 |
| Blocked watchers of a stream take turns of 64 KiB; 8 shared cores, load average 20 to 36 | 63,000, 73,000, 83,000 | 93,000, 91,000, 107,000 |

*Wrong guess: the second copy was the cost.* The first row is within the noise, because that copy read from the cache. The
misses came from one watcher sending up to 8 MiB before the next sent the same events. With turns, the median delivery
took 2.2, 0.5 and 0.09 s instead of 8.1, 8.0 and 7.4 s. Both builds were overloaded on the shared cores.

`writev` from the shared encodings was not built. It would move the misses into the kernel, and save a copy that is 3% of
the gateway's time.
