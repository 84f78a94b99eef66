# N625: kshard-apiserver skips a new admission policy while a shard of its parameter type is down

**Found by** a model tester of the API servers, at d7491697. **State:** fixed.

- **Promise:** AS2, and AS6: it "refuses what it cannot check".
- **Steps** (`new-policy-skipped-during-outage.py`):
  1. `kshard move secrets --namespace failing` to a shard of its own. Start the server, wait for a minute, and kill that shard's nodes.
  2. Create a ValidatingAdmissionPolicy with `paramKind: Secret`, and a binding that names a Secret of a healthy namespace.
  3. 30 s later, send one request that the policy forbids, and one that it allows.
- **Result:** with `failurePolicy: Ignore`, both are admitted. With `Fail`, both are rejected. `/readyz` passes. kube-apiserver 1.37 decides both correctly in the same outage.
- **Cause:** `listers/parameters.go` starts the informer of a replaced type only once a policy names it, and its first list needs every shard of the type.
  Upstream's informers of Secrets, pods, nodes, service accounts and claims run from the start. From the code, the same holds without a fault for as long as that first list takes.
- **Fix:** until that informer is synchronized, the policy reads its parameters through the loopback client. If that fails, the request gets 503 under either `failurePolicy`.
  The read ends the admission by a panic that the wrapper of the plugins recovers, because `Ignore` would discard an error.
- **Test:** `TestSharedServerEnforcesANewPolicyDuringAnOutage`.
