# N123: clients on slow links delay the large events of a fast one

**Found by** a model tester of the third fixes to watches and recovery. **State:** open.

- **How it showed:** while 80 clients at 400 kbit/s received an object of 1,000 KiB, another client's event of 300 KiB waited 23 s. v0.4.0 has no delay.
- **Cause:** the fix of F41 bounds the memory of all responses, and that of N83 lets a slow transfer keep its part.
- **Fix:** none tried yet. Ending the slow streams is N83 again, and removing the bound is F41, which ends the gateway. Responses that share one encoding could be counted once.
- **Test:** `TestSlowTransfersDoNotDelayAFastStream` in `internal/gateway/watch` is an expected failure.
