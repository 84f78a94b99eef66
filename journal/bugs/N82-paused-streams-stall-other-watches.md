# Paused clients stalled the events of a healthy stream

**Found by** a model tester of the fixes for watches.

**Symptom.** After 600 streams on 10 connections had stopped reading before an event of 1,000 KiB, another stream's events of 40 KiB took 29 s. v0.4.0 took 0.02 s.

**Cause.** In F41's fix, a stream that had once read 256 KiB stayed in the class of the readers, and all responses above 32 KiB shared a queue. Each batch of paused streams held the memory for 5 s.

**Fix.** There are five size classes, each with its reserves (N81). A stream that has acknowledged a response since its next one became due has classes of its own, which a paused stream cannot enter.
Within a class, connections share the turns that went to the oldest watcher. The reproduction's events take 0.02 s.

**Wrong first.** Charging a shared event once was rejected, in the belief that each transfer holds its own copy. It does not, and N123 does that now.

**Cost.** An idle reader and a paused one look the same until each has been sent an event. If the paused streams hold different events, a reader's first event of the paused streams' size class thus waits for some of them to end.
With few paused connections, as in the tests, that is one period of 5 s. With hundreds it can be several.

**Tests.** `TestPausedProvenReadersDoNotStallAnotherReader`, `TestPausedConnectionsDoNotDelayAReader` and `TestConnectionsTakeTurnsForResponseMemory` fail without the fix.
