# Scan admission on the gateway

## The problem

After a restart, 3,000 informers may relist at once. No backend error becomes a 429, so the gateway has to queue. It must keep a memory limit although responses grow page by page, decompress to an unknown size, and may never be read.

Process figures are from one 32-core VM that other builds and tests kept at a load average of 28 to 90. Point reads without any storm had a p99 between 8 and 76 ms there, so only alternating runs and ratios say anything.

## Decisions

**Admit scans, not lists.** A limit on active lists lets a few slow readers occupy every slot. A slot therefore covers one request to a shard, and memory is accounted separately until the response has left the process.

**Reserve before reading, and trim.** Charging a page on arrival overshoots by the compression ratio, which is unbounded. Each scan reserves its decoded size first, asks for as many stored bytes as the list's ratio so far predicts, and drops the keys that do not fit.

**Half of the memory for one response.** Responses that each hold part of the memory and need more deadlock. Reserving a whole response up front needs its size, which is unknown. Letting one response at a time move to a reserved half guarantees progress, and defines the largest response.

**Count first.** With all counts known, each chunk knows whether it is the last, as RangeStream requires. Empty shards are skipped, small lists are recognized, and a list that needs a dead shard waits with little memory.

## Wrong guesses

- *Counting first keeps lists on a dead shard from holding memory.* Only those that count after the failure. In simulation, lists that had already counted refilled the memory after each 5 s abort, and a list on a healthy shard waited 15.9 s. Now such lists drop their data and count again, without an error; the same list takes under 50 ms from 1.5 s after the failure.
- *A per-connection limit on unread bytes contains clients that never read.* They overshoot it with the lists already running, and start over after each abort. The test with 3,000 lists under a 256 MiB node limit took 38.8 s. Serving an aborted connection one list at a time made it 13.7 s (one run each). The gateway peaked at 104 MiB resident.
- *Lower concurrency protects point reads.* No effect was visible above the noise, and recovery got slower:

| Full-size and small slots | Read p99 of another client, ms | Relists' p99, s |
|---|---|---|
| 8 and 64 (kept) | 33, 83, 45 | 0.99, 1.28, 1.60 |
| 8 and 16 | 30, 75, 42 | 1.01, 1.23, 0.90 |
| 2 and 16 | 54, 40, 33 | 2.97, 2.11, 1.89 |

## The cost of a page

A 500-object page of 1M pods on eight shards first took three round trips: the sequencer, eight counts, the scan. The table gives its median as a multiple of the median point read of the same run.

| Change | Before | After |
|---|---|---|
| Read the sequencer concurrently for a known pin, and read the page in the request that counts its shard | 3.5, 4.2, 4.5 | 2.6, 2.7, 3.1 |
| Cache counts by span and revision: one shard request a page instead of eight | 2.9, 3.7, 2.8 | 2.9, 2.6, 2.4 |

A page of 5,000 objects is about seven scans of 1 MiB in sequence, and took 87 ms before these changes, at a load average of 60. Listing 4M pods in 30 s allows 37 ms. If an idle machine misses that, the next step is to find split keys with a keys-only scan and read the segments in parallel. It was not built: by estimate it saves a quarter of the time and costs a third more CPU on replicas.

## Beside etcd

Two gateways and three storage nodes against a single etcd 3.7 member; 240,000 objects of 3 KB, 80,000 of them pods on eight shards; alternating runs; every answer checked.

| Case | kshard | etcd |
|---|---|---|
| 3,000 relists: the last watch has caught up, s | 2.7, 2.8, 2.6 | 9.3, 8.3, 8.4 |
| The same, p99, s | 1.2, 1.3, 1.1 | 2.8, 2.1, 2.3 |
| Read p99 of another client meanwhile, ms | 33, 39, 50 (8, 9, 9 without the storm) | 1,124, 1,040, 877 |
| Median page of 500, ms | 7.8, 8.7, 8.7 | 49, 55, 50 |
| RangeStream of all pods, s | 0.52, 0.63, 0.68 | 0.98, 1.38, 1.02 |

The read p99 during the storm misses the 25 ms objective. The gateway's event loop used 17% of a core in a profile of a storm, so CPU contention from other processes is the likely cause, but that needs a run on idle cores. Recovery is about 3 times faster than etcd's, against a target of 5; the tail is the type-wide lists, which read their pages in sequence.

## Segments

The sections above predate this one; [earlier-figures.md](earlier-figures.md#lists-and-watches) has the later figures and their method.

A page of 5,000 was seven scans in sequence and then one worker's decompression and socket writes. Split keys from a keys-only scan, the earlier plan, cost a round trip. They are unnecessary: at one revision, "skip n live keys" names the same position on every replica, so all segments can start at once. A segment that the byte limit truncates leaves a gap, which one more segment fills.

Segments never queue. They start only if a new list could, so the memory and fairness arguments above hold unchanged, and a storm turns them off. Backups disable them, since each call abandons its stream after 2 MiB.

Median page of 5,000 of 4M pods in ms, alternating 4 s runs after a restart, load average 18 to 46:

| Build | Page | Server cores |
|---|---|---|
| Sequential | 53, 52, 50 | 5.0, 4.6, 5.3 |
| Segments | 45, 41, 27 | 6.0, 5.7, 4.9 |
| Segments, decompressed in the background (kept) | 35, 39, 23 | 6.3, 6.1, 5.7 |

At a load average of 138 and 30% steal, both together took a page from 174 to 73 ms (one run each). The time that remains is mostly one connection's 15 MB through a socket, and the client's check of it.

Not built: reading the next page ahead. It may go to another gateway, so the work would often be wasted.

- *Wrong guess: any list may read ahead.* An unlimited list that was about to be refused held 34 MB instead of its sample. A test caught it.
- *Wrong guess: segments fix the storm's tail.* It went from about 3 times faster than etcd to 3.3 to 4.5, in a setup that also differs (60 types instead of eight). Segments are off while scans queue, and the generator's four cores lag by 100 ms and more. The second client's read p99 follows the steal: 20 ms at 0%, 36 ms at 4 to 5%, 30 to 37 ms at 7 to 11%, 77 to 176 ms at 30 to 35%.

## The cost of a count

A count of 4M pods on eight shards, 40 a second, after a minute of 1,000 writes/s. The memtable matters: just after a restart the first build took 4.0 ms (p99 7.2) and the second 3.0 ms (p99 6.0).

| Build | Median, ms | p99, ms | Scans' CPU on one storage node, cores |
|---|---|---|---|
| Scan both edges, read each block's record | 9.5 | 19.7 | 0.59 |
| Widen the span to the neighboring keys, so that a block with no other keys counts as a whole | 6.8, 8.5, 7.2, 6.8 | 13.7 to 20.4 | 0.29, 0.35 |
| Also sum whole blocks from a copy in memory (kept) | 6.1, 5.4, 7.4 | 11.5 to 20.1 | Not profiled |

The runs were not alternating, and the load average was 15, 26 to 35, and 14 to 17, so the last step's gain is within the noise. It was made because the profile before it had 90% of a count in Pebble's search past overwritten block records. A count of 400,000 pods takes 4.5 ms (p99 10.0), so most of what remains does not depend on the size.

The first draft summed the copy over the widened span. That is wrong if an import or a clear next to the span falls between the Pebble view and the copy. Only the edges are widened now, against the view alone.

## Pages on separate machines

4M pods took 109 s on 23 machines. A page of 5,000 was eight segments in two waves of four, and no shard worked while the
client received it. A replica with two scan slots also idled a slot after each scan if any other scan was waiting.

Median page of 5,000 in ms, on one machine with 1.25 ms added to every message between nodes, 100 MB/s per connection,
two scan slots per node and 11,000 operations/s. Alternating 6 s runs at a load average of 24 to 52:

| Build | Page |
|---|---|
| Before (d72bdf2) | 71, 106, 109 |
| All changes (kept) | 49, 55, 47 |
| Without reading the next page ahead | 73, 86, 64 |
| With four segments per shard instead of eight | 47, 63, 61 |
| With a pause after any waiting large scan | 65, 56, 45 |

Only the first of the three changes is clearly above the noise. Three earlier pairs of 12 s gave 81, 74 and 82 before, and
44, 45 and 61 after.

The next page was rejected above because it may go to another gateway. It is now read only after three consecutive pages
at one gateway. Predicting a round-robin stride was not built: an API server's point reads share the rotation, so its pages
go to gateways at random.

On 23 machines (1300395, one run) the list took 65.5 s, with a median page of 72 ms. A build with timers gave these
medians in ms, under the same load:

| Page | One scan | All scans of the page | Sequencer read | Sending | Whole page |
|---|---|---|---|---|---|
| 500 | 10 | 14 to 15 | 6 to 7 | 3 | 17 |
| 5,000 | 28 to 31 | 64 to 69 | 7 | 22 to 26 | 72 to 77 |

The replies of a large page arrive one after another, from 17 to 60 ms. Two lists of different shards on one gateway
together got no more than one (95 MB/s), and three got 150 MB/s, besides 38 MB/s of other traffic. So what remains is
mostly the receiving machine's network.

*Wrong guess: cold reads.* During the storm, scans cost about 10 µs of CPU a key, and a disk read 0.2 to 0.4 ms, at most
470 times a second. A page of 500 cannot get much below the sequencer read for its header plus the sending, so a client
with that page size needs over 100 s for 4M objects on this network.
