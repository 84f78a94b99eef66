# Lagging streams starved the quiet streams of a gateway

**Found by** a model tester of the fixes for watches.

**Symptom.** Beside 80 streams that lagged behind events of 800 KiB, a quiet stream got an event of 100 bytes after 54 s. v0.4.0 took 0.01 s.

**Cause.** The four classes of F41's fix were strict priorities over one sum. A higher class refilled the memory at each acknowledgement, so a stream that had read little got nothing, and could not rise.

**Fix.** Beyond the shared memory, each class has a reserve that counts only its own unread responses. The classes get freed shared memory in round-robin order. The reproduction's event takes 0.01 s.

**Cost.** A reserve is 1/16 of the shared memory, where a step was a quarter. One class can therefore have fewer bytes in flight.

**Test.** `TestLaggingStreamsDoNotStarveAQuietStream` fails without the fix.
