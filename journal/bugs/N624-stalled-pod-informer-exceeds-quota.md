# N624: a ResourceQuota is exceeded while a shard with other pods is down

**Found by** a model tester of the API servers, at d7491697. **State:** open.

- **Promise:** B1 and P5. Splitting the pods is the documented layout.
- **Steps** (`stalled-pod-informer-resets-quota.py`):
  1. `kshard move pods --namespace failing` to a shard of its own. Give a healthy namespace a quota of 3 pods.
  2. Run kube-controller-manager 1.34 with `--resource-quota-sync-period=20s`. The default is 5 minutes.
  3. Kill that shard's nodes, and create a pod each second for 70 s.
- **Result:** 12 pods are admitted, with kshard-apiserver and with kube-apiserver 1.37. With the shard running, 3 are.
- **Cause:** the informer of pods stalls without an error. At each resync, the quota controller overwrites `status.used` with its stale count, so the namespace gets its whole remaining quota again.

## Duplicate pods

`stalled-pod-informer-duplicates-pods.py` has the same outage and cause. It scales a ReplicaSet to 10 and creates a Job of one pod. After 310 s, when the controllers' expectations have expired,
it scales to 11 and annotates the Job. The ReplicaSet then has 21 pods and the Job 2. With the shard running, they have 11 and 1. Without an update of the owner, no duplicate appeared in 425 s.

## State

- **Why it is open:** the type must be divisible, and [no known option](../indivisible-types.md) keeps P3 and P5. The balancer and `split --parts` now cut only a type that cannot move as a whole.
- **Test:** `TestKnownIssueWatchMissesWritesOfAHealthyShard` (gateway) is the expected failure.
