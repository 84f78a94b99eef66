# Watches expired because of other keys, and gateways served compacted history

**Found by** the project's earlier runs, whose tests were then changed to accept it.

**Symptom.** A watch on several types expired after any key of its shards was compacted. After a Compact call, another gateway could still serve the history.

**Cause.** A span wider than one type was compared with the mark of the whole store, because keys without a type have no other mark. Gateways learn of a compaction by their own polls.

**Fix.** From format 5, the root mark also bounds the discarded changes of keys without a type, separately inside and outside the key prefix, since `compact_rev_key`
changes every five minutes. A wide span takes the highest of those bounds and of the marks of the types that it overlaps. The bounds start at the root mark, and move with a span.

A Compact call that takes effect at once polls the other gateways until they have its catalog version, for up to 2 s.
It also needs a majority of the sequencer's members, whose replies carry the compaction revision from format 5. A pinned list already read the sequencer for its header,
and now checks the result. A resumed watch reads it before its first event.

Enforcement by the shards alone was rejected. Buffered events, prefetched pages and cached counts reach no shard, a follower can be as stale as the gateway, and a dead shard would fail each Compact call.

**Still open.**

- A watch on a key that was absent at its start, or on a part of a namespace or type, can expire because of the other keys there. To tell an absent key from one that was
  created and deleted, a shard would have to remember every deleted name forever, so no bounded store is exact. A filter of deleted names would only lower the rate, and was not built.
  The watch's revision is below the compaction, where etcd expires it too. `TestWatchOfAnAbsentKeyExpiresForItsNamespace` is the expected failure.

**P3's wording.** The brief promises an expired error if R is compacted, and the docs said "if a needed change is compacted". They now have the brief's words, and
define compaction for a range. A quiet range still resumes exactly: expiring it would cause the relists that the brief asks to avoid.

**Cost.** One seek for each type of a wide span that resumes below the root mark. Such a Compact call transfers the catalog from each gateway, and takes 2 s if one hangs. Neither was measured.
The first event of a resumed watch waits for one sequencer read, so such a watch replays nothing while the coordinators lack a majority.

**Test.** `TestWatchOfSeveralTypesExpiresOnlyForItsOwnKeys` and `TestCompactReturnsOnceOtherGatewaysKnowOfIt`.
For a gateway that misses the call: `TestGatewayThatMissedACompactionServesNoCompactedRevision`, `TestWatchExpiresForACompactionThatTheViewLacks` and `TestCompactNeedsAMajorityOfTheSequencerMembers`. `checkWatchExpiry` and `TestNearFullShardRefusesOnlyGrowth` have their former checks again.
