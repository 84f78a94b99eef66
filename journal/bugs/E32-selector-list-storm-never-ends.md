# E32: a storm of selector lists never ends

**Found by** a model tester of overload, on 495467d5. **State:** fixed.

- **How it showed:** 215 controllers listed 500,000 pods by an unindexed label. Four finished in 240 s, although all are 150 s of work.
- **Cause:** hinted lists bypassed the `startQueue`, advanced equally, and all reached the API server's timeout of 60 s.
- **Fix:** a response that examines many blocks waits in the `startQueue` for one of four turns. A page ends before the timeout, with a key from which its client continues.
  [selector-storm.md](../selector-storm.md) has the design and its cost.
- **Tests:** `TestStormOfSelectorListsEndsWithoutDiscardedWork`, `TestConcurrentHintedListsFinishInOrder` and `TestFilteredPageEndsBeforeTheRequestTimeout` (gateway), and
  `TestShortPageOfTheStoreEndsASlowList` (apiserver/shim).
