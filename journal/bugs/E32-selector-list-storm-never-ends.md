# E32: a storm of selector lists never ends

**Found by** a model tester of overload, on 495467d5. **State:** open.

- **How it showed:** 215 controllers listed 500,000 pods by an unindexed label. Four finished in 240 s, although all are 150 s of work.
- **Cause:** hinted lists bypass the `startQueue`, advance equally, and all reach the API server's timeout of 60 s.
- **Tried:** nothing yet. Only lists that can finish should start, and a long scan should return its part of a page.
- **Test:** `TestKnownIssueConcurrentHintedListsAllTimeOut` (gateway) is expected to fail.
