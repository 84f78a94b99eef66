# Replays of a dead shard stalled those of healthy shards

**Found by** a model tester of watches.

**Symptom.** With 3,000 replays waiting for a dead shard, a watch that resumed on a healthy one got its events after 17 to 55 s.

**Cause.** Slow reads left the scheduler's 12 MiB only up to a shared 32 MiB. Reads of the dead shard filled both for 20 s, and then took new turns.

**Fix.** Every read leaves the shared limit after 200 ms, and then counts toward its shard's part of the 32 MiB. A topic that needs a saturated shard waits
in that shard's queue. A read of an unavailable shard is repeated inside its task, so it stays slow also if the shard refuses at once. Topics whose
events have waited 3 s may together hold only an eighth of the event memory, where they could hold seven eighths.

**What failed.** The first test passed on the old code: its watches were created after its writes, so they kept their feeds and read nothing.

**Cost.** A shard that has just failed can still hold the shared limit for about four periods of 200 ms, by calculation.

**Test.** `TestWatchesOfDeadShardsDelayNoOtherReplay`.
