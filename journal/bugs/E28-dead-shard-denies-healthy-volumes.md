# E28: a dead shard of other pods denies a node its volumes

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** a node got 500 for the PersistentVolume of a healthy pod and for its Secret, and 403 for a new pod's Secret.
- **Cause:** the fallback read only the request's namespace, and ran only once the watch was known to have stalled.
- **Fix:** each request that the graph does not allow reads the namespaces that could: its own, and those of the claims of the volumes that it names or whose Secret it names.
  That also covers the seconds after all watches have failed with their feed (lead 4 of a design review). They then restart with jitter, on demand, and within the memory budget.
- **Cost:** one indexed list for each denial, and for a Secret of volumes one for each namespace of their claims.
- **Tests:** `TestPodsOfReachableNamespacesGrantWithoutTheWatch`, `TestSharedServerDeniesWithoutStore`.
