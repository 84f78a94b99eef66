# N44: an undo over a slow link failed

**Found by** a model tester of the fixes to import, backup and undo.

**Symptom.** At 4 Mbit/s, an undo of 128 Secrets of 250 kB failed after 2 minutes with 9 of them. v0.4.0 passed.

**Cause.** Since the fix of F21, each attempt had a timeout of 10 s. 128 concurrent puts shared the link, timed out and started again.

**Fix.** The timeout of an attempt counts only time in which the connections transfer less than 16 KiB/s. Concurrent puts and their verification are limited to 4 MiB.

**Cost.** A call that is stuck at a gateway changes to another only after the other calls have stopped transferring data. The effect of the limit on fast links was not measured. The reproduction takes 138 s, since it also reads each object back.

**Tests.** `TestAttemptTimeoutExcludesDataTransfer`, `TestConcurrentWritesAreLimitedInBytes`.
