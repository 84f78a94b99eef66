# F54: after the recovery of two shards, the owner check could not run

**Found by** a model tester of backup, restore and import.

**Symptom.** The repeated `recover shard 1` failed with "was compacted", and no command named the orphan.

**Cause.** The check read all shards at the revision of this shard's recovery, which the later recovery had expired for its own keys.

**Fix.** It reads at the first revision that every shard retains, which also covers a shard that disk pressure has compacted further.

**Cost.** An object that was deleted between the two recoveries is not named.

**Tests.** `TestOwnersAreCheckedAfterRecoveryOfTwoShards`.
