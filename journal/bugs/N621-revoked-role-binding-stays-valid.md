# N621: a deleted RoleBinding stays valid while a shard with other RoleBindings is down

**Found by** a model tester of the API servers, at d7491697. **State:** fixed.

- **Promise:** B1. Also AS6: kshard-apiserver "refuses what it cannot check".
- **Steps** (`revoked-role-binding-stays-valid.py`):
  1. `kshard move /registry/rolebindings --namespace failing` to a shard of its own, and kill that shard's nodes.
  2. Delete a RoleBinding of a healthy namespace. The deletion gets 200, and a get 404.
  3. Send requests as its subject.
- **Result:** 160 s later, the subject read a Secret that was created after the deletion, and created another. In a longer run, all 15 deleted bindings were still valid when it ended
  after 425 s, on kshard-apiserver and on kube-apiserver 1.37. `/readyz` passed throughout. With the shard running, both requests get 403.
- **Cause:** the RBAC authorizer decides from an informer of the whole type. Its watch stalls without an error, while the type's other shards acknowledge writes.
  On one etcd, a revocation cannot be acknowledged during an outage that stalls the watch. Nothing bounds the age of the copy, as `stallTimeout` does for the Node authorizer.
- **How a type gets split:** `kshard split /registry --parts 8` divided the RoleBindings, Services, claims and pods of 1,000 equal namespaces (`print-split-boundaries.py`).
  From the code, the balancer may also select a boundary inside any type (`balancer/boundaries.go`).
- **Same cause, not run:** Roles, ClusterRoleBindings, the PodSecurity labels of Namespaces, LimitRanges, and the parameters of admission policies.
- **Fix:** this is an [indivisible type](../indivisible-types.md), so step 1 is refused and no automatic action cuts it.
- **Cost:** the type is limited to one shard.
- **Tests:** `TestCommandsThatDivideAnIndivisibleTypeAreRefused` (controller), `TestIndivisibleTypeStaysOnOneShardAboveItsLimit` (balancer).
