# Where selector hints are applied

Selectors never reached the store. With 200,000 pods, the list of one node's pods took 4 to 11 s, because the API server decoded every pod.

Figures for 32 cores are from one run of `BenchmarkHints` (`test/lists`, `KSHARD_TEST_FULL_SIZE=1`): 4 million generated protobuf pods of 3.3 KB, 8 shards of
3 replicas and 4 gateways on one machine, with the data in the page cache. Other figures are from single runs on 3 shared CPUs.

## The parser

It answers value, absent or unknown, and unknown always passes. It does not resolve repeated fields, escapes or floats as upstream does: API servers seldom write
them, and indexes store its results, so each rule would be frozen. It does apply the few defaults of selectable fields. Labels that defaulting can add (Jobs,
replication controllers, namespaces) are unknown. Otherwise each client would need that list.

A test compares it with upstream's decoder on random objects of every built-in type, so a new default fails at the next upgrade of Kubernetes. Fuzzing found no
difference in 2.4 million built-in objects and 6.2 million custom resources. The first fuzzer for custom resources mutated whole objects, and found no new
coverage in 7 million runs. It now mutates their members. JSON is read at 1.2 GB/s.

A shard verifies a value's checksum before it tests the value. A damaged one passes, and the verification of the reply then finds it.

## Lists: in the shards

| Option | Result |
|---|---|
| The gateway filters (a prototype) | Every value crosses the network. 15 µs of the store's CPU for each pod, so 60 s at 4 million. |
| Shards filter, one scan at a time | Not run. The 18 s of CPU below would be sequential. |
| Halve the remaining range for each further scan | Not built. A page needs the next keys, so matches from the far half would be discarded, and the near half would stay sequential. |
| **Shards filter, and name their next block boundaries** | 1.27 to 1.33 s for 100 of 4 million pods, with 4.6 µs of CPU for each pod |

Point reads had a p99 of 10.5 ms beside four such lists, which kept 21 cores busy, and 2.2 ms without them.

An exact `count` would need a scan of the whole range for each page, so it only says whether there is more. A filtered list counts no shard, but the counts were
also how a first page learned that its revision is inside a range deletion on a later shard. It now sends those shards an empty scan.

## Live watches: in the gateway

| 2,000 writes/s for 10 s, CPU seconds on 3 CPUs | Gateways | Storage |
|---|---|---|
| No watch | 3.3 | 11.5 |
| One node watch on each gateway | 6.4 | 9.6 |
| 40,000 node watches | 6.5 | 10.7 |

On 32 cores, the 40,000 watches added 0.17 cores to each gateway and nothing measurable to storage. The p99 from write to event was 14 ms.

Filters in feeds were not built. A feed for each hint is 40,000 feeds for each shard. A feed for the union of a gateway's hints could save at most the difference
between the first two rows, and only on a gateway without an unfiltered watch of the type. The union would change with each new watch, whose events the feed has already omitted.

## Replays: shared in the gateway, or by index in the shards

A history read that tests each event was not built. It serves one watcher, and still has to decompress every value. At 4.6 µs for each of two
values, 40,000 replays of 60,000 events would take 22,000 CPU seconds. Instead, a hinted watcher waits for an older replay.
In the model, 200 watchers that resume within 0.2 s then read the history 5.9 times, and otherwise 13 times.

The first version indexed only the watchers, and a watcher that joined a log tested each event, with the attributes cached. I had guessed 10 ns for that, and it took 80 ns.
On 32 cores, 40,000 watchers that resumed within the last 20,000 events were current after 2.5 s and 10.6 CPU seconds of the gateways. But the cost is the product of watchers and events.
The topic now also lists the revisions of each value:

| 10,000 watchers that resume within 120,000 events, in the model | Catching up | Dispatch |
|---|---|---|
| Test each event | 44.7 s | 1.7 s |
| Revisions by value | 0.1 s | 2.1 s |

A lone replay still moved all events of its span to the gateway: one kubelet that was a minute behind cost as much as thousands. But an index keeps its closed entries
until the compaction, so its candidates at the watch's revision include every key that matches later. A shard reads the versions of those keys and skips its change log.

`BenchmarkNodeReplays`, changed to 1M pods on 10,000 nodes, on 16 cores. The watches resume within the last 40,000 writes, on four gateways, and their events are counted.
Cells have the seconds until all are current, and the CPU seconds of the store, in three runs.

| Watches | Shared replays | Always by index | **By index up to 128 a second on each gateway** |
|---|---|---|---|
| 4 | 0.20 to 0.30; 1.9 to 2.5 | 0.01 or less; 0.02 to 0.10 | 0.01 or less; 0.01 to 0.05 |
| 250 | 0.51 to 0.61; 5.3 to 5.5 | 0.05 to 0.11; 0.6 to 1.1 | 0.04 to 0.11; 0.5 to 0.8 |
| 10,000 | 0.66 to 1.01; 6.2 to 8.8 | 2.0 to 2.3; 26 to 30 | 0.84 to 1.50; 9.4 to 13.8 |

I had guessed that the index would win at every count. Each replay seeks 100 keys on 8 shards, which is 2.6 ms, while a shared replay costs the same for any number of watchers.
The limit leaves the restart of an API server about half as expensive again as before, and makes a single resumption about 50 times cheaper. The shared cost grows with the age of the watches, and the indexed one does not.

| Choice | Rejected | Reason |
|---|---|---|
| A topic of its own, which no other watcher can find | A read outside the topics | Topics already have the limits of memory, the scheduling of reads, and the handling of moves. |
| A shard without a usable index declines | It replies with all events | Encrypted pods or an incomplete index would turn each watcher into an unshared replay of the whole type. |
| It also declines above 2,048 keys and changes | Paging through the candidates | Events are sent by revision, so each page would have to visit all candidates. |

`TestIndexedReadsEqualFilteredHistory` compares these reads with the change log. The simulation catches `indexed-replay-misses-departed-keys` in 4 of 7 seeds of the fault `index changes`.
