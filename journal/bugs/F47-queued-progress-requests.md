# Queued progress requests had no memory bound

**Found by** a model tester of watches.

**Symptom.** With the coordinators paused, 13 million progress requests behind a create took 460 MiB at a limit of 256.

**Cause.** Each was queued, and none was charged. Of the same kind: a closed stream stayed in memory until its sequencer read finished, so opening and closing streams had no bound either.

**Fix.** Consecutive progress requests that wait become one, so at most one follows each charged request. The hub has at most 32 sequencer reads open for its streams,
and a stream that closes removes its callbacks.

**Cost.** Beyond 32 concurrent reads, a create without a revision waits for one of them. Not measured.

**Test.** `TestRequestsDuringASequencerOutageHoldBoundedMemory`.
