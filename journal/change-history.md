# Recent changes in memory

Issue 54 asks for 3 µs of a replica's CPU for a replayed event.

## Problem

In the full storm on 238801ee, `ReadChanges` took 2.2 cores for 75,000 events a second: 29 µs each.

| Part | µs per event |
|---|---|
| One Pebble seek for the two versions | 18.7 |
| Reading separated values from files | 5.3 |
| The state record, and the change log | 2.4 |
| Lookups in the version cache, which mostly missed | 1.2 |

A full cache cleans superseded versions away first, so it had almost no previous version.

The roofline is two passes over 2.5 KB that are not in the CPU caches, one for the checksums and one for the encoding, plus one lookup: about 1 µs.

## Options

| Option | Result |
|---|---|
| Seeks sorted by key | Measured on 600,000 keys and 8 or 9 sublevels, with 160 or 800 seeks per reply. Uniform keys: 6.0 to 6.5 µs became 5.0 to 6.7. 40,000 hot keys: 18 to 19 became 14 to 16. A hot key passes the filter of every file in L0, in any order. Dropped. |
| The version cache keeps its links by age | Not built. A lookup follows one link for each later change of its key, and the log and the state record would still cost 2.4 µs. |
| Whole events in memory | Not built. It stores each updated value twice, and memory limits the interval. |
| A history on all three replicas | Not built. It takes three times the memory for the same interval. |
| **The replaced versions in revision order, on the leader** | Chosen. |
| Prefetching the next event's values during verification | 1.87 µs became 1.69 from memory, but 7.4 became 7.9 from Pebble. Dropped. |

`versioncache.History` has one record for each change, with the version that it replaced. A record points to the key's next change,
whose replaced version is this change's own. Without a next change, the version cache has it. Pebble supplies whatever both lack, for that event alone.
An import, a clear, a failed checksum and the end of the leadership empty the history, and a compaction trims it.
The leader's replies say where it starts. Gateways send later reads to the leader, and spread the others as before.

## Size

A change takes about 1.4 KB. At the reference rates, the leader of the events, the leases or the pods adds an estimated 7 to 12 MB a second, and its value cache has 2.8 GB.

The first version took a fixed tenth of the cache. The guess that writes spread over the leaders was wrong: five shards hold all data, so that was only 23 to 40 s.
It also doubled the misses of a store that nearly fits (8.3% of the benchmark's writes, against 15.8%).

Now a slab is dropped once 1/16 of the cache has been added since it was written, or since a scan or a replay named a revision in or below it.
The limit is a quarter. That is an estimated 15 to 25 s without readers, and 60 to 100 s with them.
Since [a later change](hinted-replay-cost.md), both limits apply only to a full cache.
A replay that starts too early reads from Pebble until it reaches the history, which stops shrinking meanwhile.
In the first form of this rule, reaching the limit dropped the marked slab and then all unmarked ones. The next slab now inherits the mark.

## Measurements

`BenchmarkReplay`, three runs, with verification and encoding. Its keys are mostly uniform and its files are few, so its seeks are cheaper than a cluster's.

| | From Pebble | From memory |
|---|---|---|
| An event of a type, µs | 7.1 to 7.5 | 1.8 to 1.9 |
| An event of one of 200 namespaces, µs | 10.3 to 10.6 | 4.1 to 4.5 |
| A write, with flushes and compactions, µs | 14.8 to 16.1 | 18.3 to 19.4 |
| Writes that miss the cache | 8.3% | 12.2% |

The phase with the history runs second, on a larger store, so 3.4 µs is an upper estimate of its cost for a leader's write: 0.09 cores at 25,000 writes a second.

A storm on real processes: 320,000 objects, 8% of the reference rates, `--memory-limit 850MiB`, two saturated server cores. Two runs each, alternately, from samples of `perf`.

| | 238801ee | e1e8d40b |
|---|---|---|
| `ReadChanges`, µs per event | 15.9, 17.3 | 2.0, 6.1 |
| Encoding of the reply, µs per event | 0.7, 1.0 | 1.0, 0.7 |
| Recording, µs per write | | 1.7, 2.0 |
| Cache misses a second, during the storm | 737, 1,312 | 1,001, 1,537 |

In the second run of e1e8d40b, the longest list took 69 s, and the reads from Pebble took most of the time. The profile does not separate the verification of replays from that of lists.

## A replaced test

`TestOverloadOfAllReplicasRepeatsFewReads` allowed 0.5 messages per answer on one seed, and measured 0.507 after this change.
The history changes no retry. It takes 4 KB of the leaders' 64 KB caches, so other reads miss.
Seeds 1 to 8 gave 0.39 to 0.49 without the history (mean 0.44), and 0.45 to 0.51 with it (mean 0.47).
For a while, the test applied the same limit to the sum over seeds 1 to 4. A review found that looser, so it is restored, and [N761](bugs/N761-overload-passes-reads-to-a-busy-leader.md) halves the messages.

## What remains

- History that is not in memory costs what it did. A new leader has none. A filter on the revisions of each Pebble block would let a seek skip most of L0; it was not tried.
- Replays with a hint, and those of one key, do not use the history.
- A namespace's replay scans the 24-byte records of its whole shard.
- Where the data exceeds the cache, the history's share raises the misses.
