# Reads from any replica

## Problem

A point read passed a gateway tick, its shard's leader, the wait for a round and then the sequencer. On shared machines one host
always loses CPU time, and every read of its shards waited for it: read p99 was 38 to 73 ms at the reference load, against an SLO of 25.

## Design

Writers declare key hashes to the sequencer, and a gateway checks a copy from any replica against a sequencer read that runs beside
it. `internal/sequencer/bounds.go` has the argument. These parts differ from the first plan:

| Part | Plan | Built | Reason |
|---|---|---|---|
| A member's table | 2^20 slots | 2^17 sets of four tagged bounds | During an election no replica closes a revision, so every collision pauses a read. After 1 s at 25,000 writes/s that is 2.4% of the keys with slots, and under 0.001% with sets (calculated). |
| After a member's restart | The member advances the store | A reader advances it when it sees a bound above the current revision | It also recovers from a lost message, and needs no wiring. |
| Reads in large clusters | Through relays | Always direct | A relay is one machine to wait for. |
| A restore | One revision that declares all keys | `RaiseAllBounds`, before the counters move | With the bound as a floor, a reader could spread the high counter without the bounds. |
| A copy that is not current | Ask a replica | Ask that replica and the leader | The leader has the write first. Without the replica's demand, copies of an idle shard would stay invalid. |
| Refusals, large values, overload | | The leader's path | It already has the retries, the queue and the flow control. |

The seal of an ingest closes a revision outside any round. A round whose base is below it therefore refuses its writes.

One alternative to an epoch change at the upgrade was to raise all of a gateway's bounds to its first revision. It fails if an old
binary has an allocation in flight at that moment, so it was not built.

The simulation plants 15 errors. Under the fault "lagging replicas", 13 were caught within five seeds, and a writing first round at
seed 43. An ingest that declares nothing escaped 150 seeds, because restarts raise all bounds anyway. With a mode that hides the
ingest from one gateway and one replica and restarts nothing, 2 of 150 seeds catch it.

## Separate machines

Three 2-core coordinators, five 8-core gateway machines that also ran the generators, and six 8-core storage machines with 12 shards,
at the reference rates. Latencies are p50 / p99 in ms over all requests. No run had an error or a violation. Rows with the same letter ran on the
same machines; compare only those.

| Machines | Build | Objects | Seconds | Read | Write | Watcher | Cores in kshard; in all |
|---|---|---|---|---|---|---|---|
| A | 4356233 | 2M, split | 40 | 18 / 46 | 24 / 58 | 36 / 75 | 20.1; 31.0 |
| A | 698e951: validated reads, no other speed work | 2M, split | 40 | 11 / 31 | 22 / 71 | 35 / 85 | 21.4; 33.4 |
| B | 0c86f90, and replies that wait for misses | 12M | 90 | 13 / 47 | 33 / 190 | 41 / 420 | 31.1; 43.3 |
| C | df5a48b: fewer compactions | 12M | 200 | 11 / 30 | 25 / 190 | 33 / 620 | 25.3; 37.0 |
| C | 4356233 | 12M | 200 | 17 / 38 | 25 / 56 | 30 / 64 | 21.8; 31.0 |
| C | bed701e: prefetch, earlier feeds | 12M | 300 | 10 / 25 | 23 / 66 | 28 / 170 | 23.4; 35.1 |
| C | 8a902a5 | 1M, split | 20 | p99 21 | 19 / 42 | 23 / 47 | 18.6; 30.7 |
| C | The same with gateway ticks of 2 ms (not kept) | 1M, split | 20 | 10 / 23 | 19 / 41 | 23 / 47 | 18.1; 29.3 |
| C | The same with batches 2.5 ms apart (not kept) | 1M, split | 20 | 10 / 37 | 18 / 47 | 23 / 59 | 18.2; 28.5 |
| C | 4356233 | 1M, split | 20 | 16 / 41 | 22 / 55 | 28 / 73 | 19.1; 30.4 |

Three later alternating pairs with 1M objects, which are in [Performance](../docs/performance.md), did not repeat the gain in writes and
watch events: their p99 was 1.05 to 1.13 and 0.96 to 1.04 times the release's. Read p50 was 0.63 to 0.69 of the release's, and p99 0.77 to 0.82.
The single pair above flattered the new build.

In the second row 0.45% of the reads needed a second read, and 1% were hedged. A batch waited 0.9 ms to start, 4.9 ms for the
sequencer and 6.2 ms for a replica. The median is thus 0.6 of the release's and not half: one loaded round trip and the two gateway ticks remain.

Row B's replicas applied late, because Pebble's compactions took a quarter of the CPU; 3% of the reads then needed a second read.

### Writes and watch events

The stages of a round are now a metric. At 2M objects their means were 1.3 ms for the pacer, 4 to 8 for the sequencer, and 10 to 14 for
replication and apply.

| Change | Idea | Own gain |
|---|---|---|
| Feeds advance to the start of the next round | An event of a merged watch waited until every other shard had committed a later round. A confirmed allocation already shows that nothing precedes it. | The median from a write's answer to its watcher was 13 ms before (2M objects) and 4 after (1M), against the release's 12 and 6 in the same pairs. The later pairs had 6 to 7 ms for both builds, so the gain is unproven. |
| The leader loads previous values while a round is replicated | The read before an update now fills a follower's cache, not the leader's. | Not measured alone |
| One reply for all cache misses of a request | There were seven replies to a batch. | Storage sent 31,000 packets/s instead of 35,700, along with other changes |

Not built: answering a write at its commit rather than after apply, which needs the leader to decide compares.

**Open:** in both 12M runs on C, the first minute after the fill had a write p99 of up to 1.2 and 1.8 s, which the release did not have.
The balancer made about 25 moves in that minute, up to six at once, while the first events expired on two shards. I did not separate those causes.

### Many gateways and shards

200,000 objects at a quarter of the reference rates, 15 s. 80 gateways are 16 processes on each of five machines.

| Machines | Gateways | Shards | Build | Read | Write | Watcher | Packets/s from the coordinators |
|---|---|---|---|---|---|---|---|
| C | 5 | 300 | Validated reads | 8 / 17 | 23 / 50 | 42 / 74 | 13,400 |
| C | 80 | 300 | Validated reads, 10,000 batches/s | 19 / 45 | 85 / 180 | 140 / 260 | 31,000 |
| C | 80 | 12 | The same | 20 / 42 | 34 / 65 | 45 / 82 | 32,800 |
| C | 80 | 12 | 4356233 | 17 / 41 | 22 / 46 | 28 / 54 | 4,500 |
| D | 80 | 12 | bed701e: leaders first (kept) | 15 / 46 | 20 / 47 | 23 / 51 | 6,200 |
| D | 80 | 12 | 4356233 | 15 / 41 | 20 / 43 | 25 / 54 | 5,000 |

I had guessed that a coordinator carries 10,000 batches a second beside the writes. It does not: a batch of 80 gateways has four
keys, and the writes queued behind those packets. Above 20 gateways, reads now go to the leader unless it is late. No run
tested a count between 8 and 80, so that threshold is a guess. Storage nodes could combine the sequencer reads of their zone; that is not built.

## One machine

40,000 operations/s on 100,000 objects, five server cores of an 8-core VM, 8 s windows. Cells are read p50 / p99 and cores.
Two of three machines were too noisy to use in the first series, and one in the second.

| Variant | First series | Second series, four runs |
|---|---|---|
| 4356233 | 5.5 / 13.6, 3.26 | 5.2 to 6.8 / 9.7 to 15.7, 2.98 to 3.48 |
| Validated reads | 3.4 / 9.7, 3.85 | |
| Replies wait for misses (not kept; the later rows have it) | 3.6 / 11.3, 4.00 | |
| One gRPC worker (not kept) | 3.3 / 10.5, 3.37 | |
| Workers deliver a tick together, and the new write buffer | | 3.2 to 4.0 / 8.8 to 13.0, 3.37 to 3.67 |
| Ticks of 2 ms (not kept) | 3.9 / 8.7, 3.08 | 4.5 to 5.2 / 11.2 to 18.1, 3.21 to 3.42 |

A batch wakes three coordinators and up to three storage nodes, so validated reads cost CPU wherever batches are small. The row with one
worker showed that each tick made two batches, which led to the barrier.

## A failing machine

One run on C with 1M objects. [Performance](../docs/performance.md) has the table.
