# E21: a resumed watch skips events on an old etcd

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** with `--etcd-servers-overrides` on etcd 3.4.23, resumed watches of kshard-apiserver got 0 of 50 earlier events, and no error.
- **Cause:** that etcd answers a progress request before it has sent older events. The reader took the answer as complete.
- **Fix:** upstream's `FeatureSupportChecker`, one for each list of servers, decides whether progress is requested and believed. Since feeds now share streams, progress for a
  whole stream counts for a watch only above the revision of its creation: in etcd, the answer to a creation can overtake earlier progress (from its source, not reproduced).
- **Cost:** on such an etcd, a resumed watch keeps a store watch of its own until the next event.
- **Tests:** `TestProgressOfAnOldEtcdIsNotTrusted`, `TestProgressThatACreationHasOvertakenIsIgnored`.
