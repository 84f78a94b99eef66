# A suspended replay was paced below its write rate

**Found by** a model tester of watches.

**Symptom.** A watch that resumed 20 s behind, together with 60 others, was up to 38 s behind after 30 s.

**Cause.** Only feeds measure the write rate. A topic that was suspended in its first second kept a rate near zero for the whole suspension. A rate that rose later was missed too.

**Fix.** While the pace delays a suspended topic, it counts the events of its feeds for 0.5 s in every 3 s, without keeping them.
The reproduction catches up in 21.4 s, and its control in 17.6 s, on a busy machine. The first sample takes about a second.

**Rejected.** Deriving the rate from the replayed history: a finished bulk update would count as current, and overrun the API server.

**Cost.** During such a replay, a sixth of the current events cross the link twice, by calculation.

**Test.** `TestSuspendedReplayMeasuresItsWriteRate`. `TestReplayOfOlderChangesFollowsTheMeanWriteRate` had recorded the unfinished measurement: it expected 2,200 events in 2 s, where twice the write rate is 4,000.
