# Writes inside overlapping watch ranges stalled a gateway

**Found by** a model tester of the fixes for watches.

**Symptom.** With 30,000 distinct ranges around a key that got 1,000 puts a second, unrelated puts timed out, and the gateway took up to 956 MiB at a limit of 512.

**Cause.** A feed appended each event to each matching topic in one turn of the loop, before any check of memory. Also, each source kept an uncounted array for up to 1,024 events.

**Fix.** After 65,536 copies between two merges, beyond 16 for each event, the further topics of a key are suspended at the next revision. They continue from stored history through a scheduler of their own,
so other replays do not queue behind them. Prefixes and single keys are exempt. The arrays that idle sources keep are bounded for all topics together.

**What failed.** With the suspension alone, 29 of 231 puts failed in one of two runs, with an error that was not recorded. The other run's heap profile showed 368 MB of idle arrays.
With both changes, no put failed in two runs, the slowest took 0.42 s, and the peak was 259 MiB.

**Cost.** The suspended watches lag for as long as such a load lasts, which `kshard status` reports, and their reads load the replicas. Open history reads may request 12 MiB more.

**Test.** `TestUpdateForManyOverlappingWatchesIsCopiedABoundedNumberOfTimes` fails without any one of the suspension, the scheduler and the bound on arrays.
