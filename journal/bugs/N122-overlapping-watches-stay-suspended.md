# N122: overlapping watches stay suspended after one burst

**Found by** a model tester of the third fixes to watches and recovery. **State:** fixed.

- **How it showed:** 10,000 watches made over 30,000 empty history reads a second, without end.
- **Cause:** the fix of N84 suspends them, and a topic resumed only if it was within 0.5 s of the present at its turn.
- **Fix:** such a topic also resumes after an extension without events.
- **Cost:** none.
- **Test:** `TestOverlappingWatchesResumeAlthoughEachTurnIsLate` in `internal/gateway/watch`.
