# N304: after a connection reset on a busy link, large puts stalled for 15 s

**Found by** [a model tester of the gateway fixes](../testers/gateway-fixes.md), with `reset-delays-large-puts.py`. **State:** fixed.

- **How it showed:** one or two of 24 concurrent puts of 900 KB took 15.4 to 15.7 s.
- **Cause:** the fix of N218 delayed a write's copy while the send queue was large enough to hold the write. Later writes kept it that large.
- **Fix:** the copy waits only while the write's call can still get a reply. The queue's size no longer counts once a later large write over the same hop is answered,
  which also covers a silent loss. The script passed 9 of 9 runs, and its control 1 of 1.
- **Wrong first:** two attempts passed their unit test and failed the script. The first identified the call by two readings of the clock, which are equal only in simulated time (4 of 6 runs failed).
  The second took every timeout for a call that is still open (2 of 8). After a reset, a call can be abandoned twice at once, which also ends its wait for a late reply.
- **Cost:** a write that is in fact still queued is copied if its call was abandoned twice, or the peer's bulk connection was lost.
  N218's script still passes. Its puts took 16.8 and 23.4 s on a busy machine.
- **Lead, not run:** a silently lost write still waits 15 s if only small writes keep its queue full.
- **Tests:** `TestLargeWriteOfALostConnectionIsRepeatedAtOnce`, `TestLargeWriteIsRepeatedAtOnceAfterTwoRouteChanges` and `TestLostLargeWriteIsRepeatedOnceALaterOneIsAnswered` fail without the fix.
