# F7: `recover shard` deleted the last copy of moved keys

- **Found by:** a model tester of backup and recovery.
- **How it showed:** A survivor missed the move of the Secrets. Both shards then lost their majority. The recovery of the source deleted all 20 Secrets, without a word in its plan.
- **Cause:** `AdoptSeed` cleared every key outside the catalog's routes, and the source replica was then deleted.
- **Fix:** `AdoptSeed` reports whether it deleted a live key. If so, the source becomes a fork before the successor is recorded, so a crash cannot separate the two. That also covers a partial incoming copy, and a catalog recovery. The plan names the spans.
- **Cost:** A recovery during a move can leave a fork and its alarm although the other shard is intact, since the node cannot know that.
- **Test:** `TestSurvivorKeepsKeysWhoseMoveItMissed` (simulation).
