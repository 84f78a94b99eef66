# N622: two Services get the same cluster IP while a shard with other Services is down

**Found by** a model tester of the API servers, at d7491697. **State:** fixed.

- **Promise:** B1, and P5: requests to healthy shards give a wrong result that outlasts the outage.
- **Steps** (`stalled-service-informer-duplicates-cluster-ip.py`):
  1. `kshard move /registry/services/specs --namespace failing` to a shard of its own, and kill that shard's nodes.
  2. Create a Service in a healthy namespace, and wait for 60 s.
  3. Create further Services without a `clusterIP`. The script has a /28 range, so that the allocator soon selects the same address.
- **Result:** the API server deletes the first Service's IPAddress after 60 s, and allocates it to a Service of another namespace. Both still have it 30 s after the shard's return.
  kshard-apiserver and kube-apiserver 1.37 did so in one run each. With the shard running, the IPAddress stays.
- **Cause:** the informer of Services stalls without an error, while that of IPAddresses continues. Upstream's `RepairIPAddress.syncIPAddress` takes an address whose Service
  is absent from the informer for 60 s for a leak, and reads nothing from the store first. [N621](N621-revoked-role-binding-stays-valid.md) shows how a type gets split.
- **Fix:** this is an [indivisible type](../indivisible-types.md), so step 1 is refused and no automatic action cuts it.
- **Cost:** the type is limited to one shard.
- **Tests:** `TestCommandsThatDivideAnIndivisibleTypeAreRefused` (controller), `TestIndivisibleTypeStaysOnOneShardAboveItsLimit` (balancer).
