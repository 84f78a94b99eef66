# N703: the pages of a refused read-ahead scan were queued a second time

**Found by** a model's review of the code. **State:** fixed.

- **Cause:** the buffer dropped the scan queue's refusal, and read each waiting page as usual. A page could then outlast the gateway's timeout, and be read beside its retry.
- **Fix:** the waiting pages get the refusal.
- **Cost:** none. The gain under overload was not measured.
- **Test:** `TestPageGetsTheRefusalOfItsBuffersScan` (replica).
