# Watches expired because of other keys, and gateways served compacted history

**Found by** the project's earlier runs, whose tests were then changed to accept it. **State:** fixed, except for absent keys and empty namespaces (D19), for which no fix is possible.

**Symptom.** A watch on several types expired after any key of its shards was compacted. After a Compact call, another gateway could still serve the history.

**Cause.** A span wider than one type was compared with the mark of the whole store, because keys without a type have no other mark. Gateways learn of a compaction by their own polls.

**Fix.** From format 5, the root mark also bounds the discarded changes of keys without a type, separately inside and outside the key prefix, since `compact_rev_key`
changes every five minutes. A wide span takes the highest of those bounds and of the marks of the types that it overlaps. The bounds start at the root mark, and move with a span.

A Compact call that takes effect at once polls the other gateways until they have its catalog version, for up to 2 s.
It also needs a majority of the sequencer's members, whose replies carry the compaction revision from format 5. A pinned list already read the sequencer for its header,
and now checks the result. A resumed watch reads it at its creation.

Enforcement by the shards alone was rejected. Buffered events, prefetched pages and cached counts reach no shard, a follower can be as stale as the gateway, and a dead shard would fail each Compact call.

**Still open (D19).**

- A watch on a key that was absent at its start, or on a part of a namespace or type, can expire because of the other keys there. To tell an absent key from one that was
  created and deleted, a shard would have to remember every deleted name forever, so no bounded store is exact. A filter of deleted names would only lower the rate, and was not built.
  The watch's revision is below the compaction, where etcd expires it too. `TestWatchOfAnAbsentKeyExpiresForItsNamespace` is the expected failure.
- The same holds for a watch on an empty namespace, once the mark of another one has been folded into the type's floor. That takes 24 hours without a key, so the watch's revision is
  older than that. A move can pass the floor on to a namespace that both shards share. `TestWatchOfAnEmptyNamespaceExpiresForAFoldedWatermark` is the expected failure.

**No bounded store fixes these.** After revision R, let any subset of n names be created and deleted, and then compact. An exact store expires a watch from R on a name if and only if it is in
the subset, so it needs 2^n different states, although it holds no key and no history. Kubernetes generates names without end. A store with fewer states must confuse two subsets, and then
either skips events or expires needlessly. Only the second is safe.

**P3's wording.** The brief promises an expired error if R is compacted, and the docs said "if a needed change is compacted". They now have the brief's words, and
define compaction for a range. A quiet range still resumes exactly: expiring it would cause the relists that the brief asks to avoid.

**Cost.** One seek for each type of a wide span that resumes below the root mark. Such a Compact call transfers the catalog from each gateway, and takes 2 s if one hangs. Neither was measured.
The first event of a resumed watch waits for one sequencer read, so such a watch replays nothing while the coordinators lack a majority.

**Test.** `TestWatchOfSeveralTypesExpiresOnlyForItsOwnKeys` and `TestCompactReturnsOnceOtherGatewaysKnowOfIt`.
For a gateway that misses the call: `TestGatewayThatMissedACompactionServesNoCompactedRevision`, `TestWatchExpiresForACompactionThatTheViewLacks` and `TestCompactNeedsAMajorityOfTheSequencerMembers`. `checkWatchExpiry` and `TestNearFullShardRefusesOnlyGrowth` have their former checks again.
