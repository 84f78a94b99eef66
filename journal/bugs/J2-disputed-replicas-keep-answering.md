# J2: replicas that are known to disagree keep answering

**Found by** the project's earlier reviews, and reproduced by a model tester. **State:** fixed once a difference is known. Partly fixed before that.

- **How it showed:** one replica had a value that was altered under valid checksums, and another had lost its disk. During `no_majority`, 13 of 15 reads were wrong.
- **Cause:** the alarm only stopped moves. A copy of a disputed replica knew nothing of the dispute.
- **Fix:** a disputed replica refuses reads, writes, scans, history and feeds. It keeps replicating, so that repairs and comparisons work. A snapshot
  carries the dispute, which its recipient stores before it installs the copy (format 5). Any member that has seen a difference asks for another
  comparison every 3 s while all voters run. A returning third replica thus ends the outage, and one that missed its verdict gets another.
- **Wrong first:** a disputed feed ended with a last update, which covered an entry whose events were withheld. The simulation found the gap in 2 of 500 seeds.
- **Not changed:** a disputed catalog keeps running. Stopping it would stop every shard, and status too. Shards check their own ownership, so a wrong route gives no wrong answer.
- **Cost:** the shard is unavailable from the alarm until a comparison confirms its replicas. A comparison reads 8 MiB of state a second.
- **Tests:** `TestDisputedReplicasAnswerNothingUntilTheyAgree` in `internal/replica`, and `TestCopyOfADisputedReplicaIsDisputedFromItsStart` in `internal/raftgroup`.

## Before a difference is known

- **Cause:** a value has a checksum of its own, which covers its key. The revisions, version number, lease and deadline had one only inside a Pebble block,
  and none in the write buffer, the block cache or the value cache. The state machine read them too, so one flipped bit spread to later versions.
- **Fix:** from format 5, the Pebble key of each version and tombstone ends with a 28-bit checksum. Each accessor of `versionIterator` verifies it, and a failure
  rebuilds the replica. The header and the key of each cache entry have a checksum in every format. After a failure all lookups of that table miss, and the node exits.
- **Why in the key:** compares, counts and keys-only scans read no value. Discard deletes a record by its whole key, so `KeyValue.HasKeyChecksum` follows a version through the cache.
- **Wrong first:** an import reported its altered values under keys without a checksum, and was confirmed. `TestIngestConfirmsNoBatchWithAnAlteredValue` found that.
- **Low space:** such nodes took no part, because a view retains deleted data. They now read eight times as fast, and leave only if they lose a quarter of their free space meanwhile.
- **Cost:** 4 bytes in each version and each change, 8 bytes in each cache entry, and one XXH64 of about 100 bytes for each access. The effect on throughput was not measured.
- **Tests:** `TestAlteredMetadataIsNeverUsed` in `replica`, `TestFlippedBitInARecordKeyFailsTheScan` and `TestFlippedBitInACacheEntryChangesNoResult` in `mvcc`,
  and `TestNodesThatAreLowOnSpaceAreCompared` in `raftgroup`.

## The index of the cache

- **How it showed:** in a unit test, one flipped bit in the tag of a slot made a live key absent, since a complete table also answers for the keys that it lacks.
- **Fix:** one bit of the tag is now the parity of the slot. A lookup, a deletion and a resize verify each slot that they read, and a failure counts as an altered entry.
- **Limit:** an even number of flipped bits in one slot passes. The filter of evicted keys has no check.
- **Cost:** no memory. In three alternating runs with 200,000 keys on a busy machine, a cached read took 1,486, 1,094 and 1,178 ns instead of 2,051, 1,008 and 1,032.
  That of an absent key took 653, 670 and 648 ns instead of 694, 442 and 567.
- **Test:** `TestFlippedBitInAnIndexSlotChangesNoResult` in `mvcc` fails without the fix.

## Open

A checksum can reject only the bytes that a read visits, and only if they changed after it was computed. These remain until the next comparison:

| Alteration | Why | Would need |
|---|---|---|
| It keeps a checksum valid, or precedes its computation | The replica holds a valid record, and has no evidence against it. | Every read, page and feed from a majority. Two replicas that differ still could not tell which is right. |
| A record's key or revision changes so that a seek passes it, or a Bloom filter or an index of Pebble or the write buffer changes | The read visits no altered byte. A scan over the new position finds the record. | The same, or a hash tree over all keys |
| Block counts, the change log, marks and the deadline index | They have no checksum. | A checksum in each of these records |
| The metadata of a record from before format 5 | It gets a checksum with its next write or move. | A rewrite of all records and the change log |

Only for the first is it shown that one replica cannot detect the alteration. For the others a fix is possible, but was too large for the remaining time. One small design was built for each, and none sufficed:

| Alteration | Built | Result |
|---|---|---|
| A key | A point read that finds nothing verifies the records on both sides | With the altered record at its new sorted position among 1,000 keys, it detected 8 of 160 flipped bits. An uncached read of an absent key bypasses the Bloom filters, and took 7.5 to 9.7 µs instead of 2.7 to 6.2 (three alternating runs). A flip inside a block that is already sorted was not tested. |
| A count | A checksum in each block record and count page | It rejects an altered record, and the other tests of `mvcc` and `replica` pass. But counts are served from `blockSummaries` and written from `blockDirectory`, and a flip in either still gave 39 keys for 40. Those need a check at each change, and a false alarm would hit all replicas at once. The stored format was not changed for a third of a fix. |
| Metadata from before format 5 | A rewrite of all version keys | It took 8.5 to 9.1 µs of CPU for each record of 1 KiB (three runs of 200,000), and **a deleted key returned**. The change log names a replaced version by its former Pebble key, so the discard deleted the tombstone and missed that version. The rewrite must include the change log, in replicated steps. |

`experiments/altered-keys.patch` has the first and the third, and `experiments/count-checksums.patch` the second, with their failing tests. Nothing was built for the change log, the marks, the deadline index or the filters.

`TestKnownIssueAlteredRecordIsServedUntilAComparison` shows the first open alteration, and `TestKnownIssueRecordWithAnAlteredKeyIsAbsentUntilAComparison` the second.
In `mvcc`, `TestKnownIssueAlteredBlockCountIsServed` shows the third for a count, and `TestKnownIssueAlteredMetadataWithoutAKeyChecksumIsServed` the fourth.
