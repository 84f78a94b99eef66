# N123: clients on slow links delayed the large events of a fast one

**Found by** a model tester of the third fixes to watches and recovery. **State:** fixed, except for the last case below.

- **How it showed:** while 80 clients at 400 kbit/s received an object of 1,000 KiB, another client's event of 300 KiB waited 23 s. v0.4.0 has no delay.
- **Cause:** the fix of F41 bounds the memory of all responses, and that of N83 lets a slow transfer keep its part. The bound counted one encoding 80 times.
- **Fix:** an event of 8 KiB or more is charged once, until its last response has been read. The reproduction's event takes 0.05 s, and the gateway counts 2 MB instead of 43.
  Streams that lag or watch other keys share nothing, so those whose transfers have been slow also get reserves of their own.
- **Rejected:** sharing an event across reserves. A slow stream would hold the reserve that a fast one had used for it.
- **Cost:** a map lookup for each delivery of a large event. A reserve is 1/20 of the shared memory instead of 1/16. A reader that once needs over 1 s for a response counts as slow for its next 512 KiB.
- **Tests:** `TestSlowTransfersDoNotDelayAFastStream`, `TestKnownSlowReadersOfSeparateEventsDoNotDelayAFastStream` and `TestWaitingWatchersShareTheEventOfOneThatGetsMemory` fail without the fix.
- **Open:** streams that are not yet known to be slow, and each receive a different event, really hold that memory. Once they exhaust it, an event of their size class waits for one of them to finish or end.
  The alternatives are to end them (N83) or to exceed the memory limit (F41). `TestKnownIssueFirstSlowTransfersOfSeparateEventsDelayAFastStream` is the expected failure.
