# Watches expired because of other keys, and gateways served compacted history

**Found by** the project's earlier runs, whose tests were then changed to accept it.

**Symptom.** A watch on several types expired after any key of its shards was compacted. After a Compact call, another gateway could still serve the history.

**Cause.** A span wider than one type was compared with the mark of the whole store, because keys without a type have no other mark. Gateways learn of a compaction by their own polls.

**Fix.** From format 5, the root mark also bounds the discarded changes of keys without a type, separately inside and outside the key prefix, since `compact_rev_key`
changes every five minutes. A wide span takes the highest of those bounds and of the marks of the types that it overlaps. The bounds start at the root mark, and move with a span.

A Compact call that takes effect at once polls the other gateways until they have its catalog version.

**Still open.**

- A watch on a key that was absent at its start, or on a part of a namespace or type, can expire because of the other keys there. To tell an absent key from one that was
  created and deleted, a shard would have to remember every deleted name forever, so no bounded store is exact. A filter of deleted names would only lower the rate, and was not built.
  The watch's revision is below the compaction, where etcd expires it too. `TestWatchOfAnAbsentKeyExpiresForItsNamespace` is the expected failure.
- A gateway that does not answer within 2 s can serve correct, compacted history until it hears from a coordinator. Waiting for it would let one hung gateway fail every compaction.
  `TestGatewayThatMissedACompactionServesNoCompactedRevision` (simulation) is the expected failure. There the storage nodes miss the compaction too; otherwise they refused its list.

**P3's wording.** The brief promises an expired error if R is compacted, and the docs said "if a needed change is compacted". They now have the brief's words, and
define compaction for a range. A quiet range still resumes exactly: expiring it would cause the relists that the brief asks to avoid.

**Cost.** One seek for each type of a wide span that resumes below the root mark. Such a Compact call transfers the catalog from each gateway, and takes 2 s if one hangs. Neither was measured.

**Test.** `TestWatchOfSeveralTypesExpiresOnlyForItsOwnKeys` and `TestCompactReturnsOnceOtherGatewaysKnowOfIt`. `checkWatchExpiry` and `TestNearFullShardRefusesOnlyGrowth` have their former checks again.
