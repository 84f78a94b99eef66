# N623: the garbage collector deletes orphaned dependents after an outage of a shard with other objects of their type

**Found by** a model tester of the API servers, at d7491697. **State:** open.

- **Promise:** B1 and P5. An object is lost that its user asked to keep.
- **Steps** (`stalled-informer-deletes-orphans.py`):
  1. `kshard move persistentvolumeclaims --namespace failing` to a shard of its own, and kill that shard's nodes.
  2. In a healthy namespace, create a custom resource and a claim that it owns.
  3. 20 s later, delete the owner with `propagationPolicy=Orphan`. The deletion completes.
  4. Start the shard's nodes.
- **Result:** kube-controller-manager 1.34 deletes the claim, with kshard-apiserver and with kube-apiserver 1.37, in one run each. With the shard running, the claim stays.
- **Cause:** the collector's informer of claims stalls without an error, while that of the owners continues. It finds no dependent, and removes the owner's `orphan` finalizer.
  It later sees a claim whose owner is absent. Upstream has this race for the duration of a watch's lag. Here, that is the whole outage.
- **Why it is open:** the type must be divisible, and [no known option](../indivisible-types.md) keeps P3 and P5. The balancer and `split --parts` now cut only a type that cannot move as a whole.
- **Test:** `TestKnownIssueWatchMissesWritesOfAHealthyShard` (gateway) is the expected failure.
