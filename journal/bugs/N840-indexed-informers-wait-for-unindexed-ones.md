# N840: informers with an index wait for those without one

**Found by** a model tester, in 91f6ae7a. **State:** fixed.

- **How it showed:** 200 watch-lists of 200,000 pods by an unindexed label started on kshard-apiserver. Informers by `spec.nodeName` then took 39 to 46 s instead of 0.1, and held their seats of priority and fairness, so point reads took 7 to 15 s or got 429.
- **Cause:** all snapshots of a type with a selector waited for memory in one queue, and each holder kept its reservation while the store scanned.
- **Fix:** selectors that name different attributes have different queues. Whether an index serves a selector depends only on those names. Selectors with a field and those without each get at most three such queues and one for the rest, so that distinct label keys cannot take the whole budget.
- **Result:** in the same case, those informers took at most 1.6 s, and point reads 1.3 s with no 429. An informer of one namespace by the storm's label still waited 27 s, so namespaces got queues of their own, which only `TestSnapshotsOfATypeDoNotDelayThoseOfANamespace` has checked.
- **Rejected:** demoting a holder after 0.5 s would still let 500 informers block the ten turns for 25 s. Reserving only when a response arrives would leave the responses in the gateway's memory.
- **Limit:** an indexed label shares the last queue while three other sets of labels are busy. A second tester saw a namespace of a healthy shard wait up to 9.8 s behind the watch-lists of a failed one.
- **Test:** `TestSnapshotsByOneAttributeDoNotDelayThoseByAnother`.
