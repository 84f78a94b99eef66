# N842: a storm of watch-lists discards its scans

**Found by** a model tester, in 91f6ae7a. **State:** fixed.

- **How it showed:** 133 informers started by an unindexed label on 600,000 pods, with client-go's default of a watch-list. After 150 s and as much of the store's CPU, 5 had synchronized. With lists, 77 had. This is [E32](E32-selector-list-storm-never-ends.md) through another interface.
- **Cause:** while others waited for memory, kshard-apiserver cancelled a page after 5 s and queued its watcher again. That was meant for an unreachable shard, but a busy store is as silent.
- **Fix:** the watcher asks. It cancels a page or a replay only if a count of its keys gets no answer either, or after a minute.
- **Result:** 67 of 138 informers in 150 s, where the store's CPU allowed 69; one run.
- **Cost:** one count a second for each slow holder of a reservation, while others wait.
- **Test:** `TestSnapshotsOfABusyStoreKeepTheirTurns`.
