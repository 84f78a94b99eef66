# N624: a ResourceQuota is exceeded while a shard with other pods is down

**Found by** a model tester of the API servers, at d7491697. **State:** open.

- **Promise:** B1 and P5. Splitting the pods is the documented layout.
- **Steps** (`stalled-pod-informer-resets-quota.py`):
  1. `kshard move pods --namespace failing` to a shard of its own. Give a healthy namespace a quota of 3 pods.
  2. Run kube-controller-manager 1.34 with `--resource-quota-sync-period=20s`. The default is 5 minutes.
  3. Kill that shard's nodes, and create a pod each second for 70 s.
- **Result:** 12 pods are admitted, with kshard-apiserver and with kube-apiserver 1.37. With the shard running, 3 are.
- **Cause:** the informer of pods stalls without an error. At each resync, the quota controller overwrites `status.used` with its stale count, so the namespace gets its whole remaining quota again.
