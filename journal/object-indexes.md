# Indexes of labels and fields

**Problem.** A list of one node's pods examined every pod: about 60 CPU-seconds of the store at 4M pods, by extrapolation from the gateway prototype. The target is 100 ms.
An indexed list must equal a filtered scan at every retained revision, writers send nothing but values, and the default indexes may cost a tenth of the store's CPU.

**Decision.** `internal/storage/objectindex` stores entries `(term, key, end revision)` in the replica's database, in the batch of the version. Three places know of it:
`addVersion`, through which every write, move, restore and import passes, `Discard` and `Clear`. Snapshots, repairs, erasure and the comparison of replicas
treat its records like all others. The index only proposes keys. The scan reads each row at its revision and applies the hint, so a surplus entry is harmless.

## Options

All but the chosen one were reasoned, not built.

| Option | For | Against |
|---|---|---|
| In memory on each replica, rebuilt at every start | No format, log entry or disk space | About 100 bytes a key outside any cache limit. After a power loss, all kubelets list while no index exists. |
| A Bloom filter of the values in each block | Almost no writes | 100 pods lie in up to 100 blocks of 3,000 keys. |
| One entry for each version | Lives exactly as long as its version | A set and a delete for each index at every update. A discard does not know the term. |
| One entry for each term and key, overwritten with the revision at every update; a sweep deletes those whose version is gone | One hook, and no previous value | A set for each index at every update, and a pass over the whole index after each compaction, also on an idle shard. Erasure must await that pass. |
| Entries that change only with the term; the old term is parsed from the previous value | No write for most updates | A disk read in the apply step if that value is not cached. See the first wrong guess. |
| **The same, with a term record for each key as the fallback** | The stored bytes depend on no cache and no damage | Twice the records |
| The gateway derives the terms | One parse instead of three, without decompression | Its catalog may be stale, and moves and restores bypass it, so shards need the code anyway. |
| Entries keyed by the creation revision, so that a deletion needs no closed entry | Two operations fewer for each deletion | After a restore or a recovery of an older state, the pending removal deletes the entry of a live key. |

## Measurements

`BenchmarkDefaultIndexes`, one replica, 300,000 keys, 3 shared cores. CPU µs for each operation, in three runs.

| | Create | Update | Delete | List of 100 |
|---|---|---|---|---|
| Pod, no index | 10.3, 11.7, 12.6 | 11.9, 12.3, 13.4 | 6.3, 7.8, 7.9 | |
| Pod, indexed | 10.8, 12.2, 14.3 | 12.8, 14.5, 15.3 | 13.3, 14.8, 16.5 | 944, 958, 963 |
| Event, no index | 7.0, 7.1, 8.5 | 7.7, 8.1, 8.2 | 6.9, 7.3, 7.4 | |
| Event, indexed | 9.8, 10.5, 12.8 | 7.7, 8.6, 11.3 | 16.1, 16.9, 23.7 | 1,072, 1,083, 1,607 |
| 500,000 pods, cache of 64 MiB, no index (one run) | 10.0 | 19.6 | 10.8 | |
| The same, indexed | 18.1 | 22.5 | 26.8 | 939 |
| 4M events, cache of 64 MiB, files in memory, no index (one run) | 13.6 | 26.6 | 36.0 | |
| The same, indexed | 20.1 | 32.5 | 89.7 | 3,237 |

About half of `RecordChange` is the checksum and the decompression of the two values. A deletion costs six record operations, two of them at the next compaction.
By calculation, the reference load (3,750 pod and 7,500 event writes/s, three replicas) gains at most 0.33 cores if every event is created and expires, beside 13.6 in all.
With 4M events on one replica and almost none cached, it gains 1.4 cores, which is the limit of a tenth. Each deletion then reads a term record.

`BenchmarkIndexes` in `test/lists` ran once with 40,000 pods, with the whole cluster and its client on 3 cores. A list of 100 pods took 3.1 ms at the median and 7.7 ms at p99.
At a tenth of the reference rates, the storage nodes took 16.3 to 16.8 CPU-seconds in 12 s with the default indexes, and 16.1 to 16.4 without.

With 4M pods on 16 cores, at the reference load's rates for pods and events:

| Measure | Result |
|---|---|
| CPU seconds of storage in 12 s, with the default indexes | 54.2, 58.8, 53.1 |
| Without them, alternately | 49.2, 47.5, 48.0 |
| List by node, alone; 32 at once | p99 7.4 ms; 27.6 ms |
| Backfill of the default indexes | 7.7 and 8.5 s, with 75 and 91 CPU seconds |
| Backfill of a label, beside the writes | 31 s, during which the writes had a p99 of 41 ms |

The differences are 0.42, 0.94 and 0.42 cores, above the 0.33 of the calculation. That is 4 to 8% of the 11.2 cores that v0.5.0 needs at the reference load. Of the target of 8 cores, the worst run would be 12%.
The reference load itself has not run with real objects.

## Wrong guesses

- **The previous value is the same on all replicas.** It may be altered on one, until its repair. An entry derived from it would make that replica diverge for good, and a
  copy of it would leave the shard without an independent majority. The apply step therefore uses a previous value only if its checksum holds, and else reads the term record.
  For the same reason the leader reads the values of a backfill, and logs their digests.
- **An object without the label needs no entry.** A hint passes every custom resource that is stored in another version, with or without the label. So each object has a term, which includes its `apiVersion`.
- **Catalog versions only rise.** A catalog that is recovered without a coordinator's disk continues from the versions that the storage nodes recorded, which did not include those of index changes. The definitions now carry the cluster ID too.

## Limits

- A value that is altered in the leader's entry gets the unknown term on all replicas, and its repair leaves that term. A review found that replicas then diverged, depending on their caches. Such an index now always reads its term records.
- A value that is altered in a log entry in one replica's memory gets the unknown term there. Lists stay right. The repair of the value does not change the entry, so the comparison rebuilds that replica.
- `kshard index add` compares an estimate for the new and the incomplete indexes with the space of every replica's node. A leader could not do that, since it hears of a follower's disk only once that is nearly full.
  The space is not held against later writes, and the default indexes after an upgrade are not checked. Each step adds at most 1,024 keys, and none starts while the shard is nearly full.
- A backfill waits for the repair of an altered value. If no replica has it intact, the index stays incomplete until the key is overwritten.
- The entries of a span that has moved away are deleted in a pass over the whole index, since they are ordered by term.
- A parser that returns another result for any stored value needs a new format version, and must rebuild the indexes.

## Tests

`TestIndexedReadsEqualFilteredHistory` (30 seeds of 600 steps) also requires equal records on a replica with a cache and on one that has none, restarts and suffers altered values, and no leftover record at the end.
It caught the five planted bugs in 19 to 30 of its 30 seeds. The simulation caught four of them with its first seed, and `backfill-misses-updated-key` in 3 of 57.
