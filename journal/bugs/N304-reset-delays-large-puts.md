# N304: after a connection reset on a busy link, large puts stalled for 15 s

**Found by** [a model tester of the gateway fixes](../testers/gateway-fixes.md), with `reset-delays-large-puts.py`. **State:** fixed.

- **How it showed:** one or two of 24 concurrent puts of 900 KB took 15.4 to 15.7 s.
- **Cause:** the fix of N218 delayed a write's copy while the send queue was large enough to hold the write. Later writes kept it that large.
- **Fix:** the copy no longer waits after a reply or the loss of the connection. The queue's size no longer counts once a later large write over the same hop is answered,
  which also covers a silent loss. The script passed 11 of 11 runs, and its control 1 of 1.
- **Wrong first:** three attempts passed their unit tests and failed a script.
  1. Identifying the call by two readings of the clock, which are equal only in simulated time: 4 of 6 runs failed.
  2. The loss of the connection alone: 2 of 8 failed. After a reset, a call can be abandoned twice at once, which discards its reply.
  3. Copying at once in that case (c1aa8981): 9 of 9 passed, but N218's script took 16.8 to 24.2 s and failed 2 of 5 runs.
- **Cost:** a write that is still queued is copied if the peer's bulk connection is lost. N218's script took 14.6 to 17.6 s in four runs.
  Beside them, the build without this fix took 14.6 to 21.8 s, and failed once.
- **Leads:** with an `AbandonCalls` that keeps the wait for a late reply, N218's script took 12.2 to 14.8 s. That was left out, because its effect on scans is untested.
  From the code, a silently lost write still waits 15 s if only small writes keep its queue full.
- **Tests:** `TestLargeWriteOfALostConnectionIsRepeatedAtOnce` and `TestLostLargeWriteIsRepeatedOnceALaterOneIsAnswered` fail without the fix.
