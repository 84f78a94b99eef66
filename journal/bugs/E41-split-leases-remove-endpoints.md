# E41: the loss of one shard of split leases removed all endpoints from Services

**Found by** a model tester. **State:** fixed. Its cost is [a limit of capacity](../../docs/placement.md#indivisible-types).

- **How it showed:** after the split from `kshard help split`, one part was down for 50 s. kube-controller-manager stayed the leader, and marked all nodes and pods as not ready.
- **Cause:** its watch of leases stalls while any of their shards is down, and its own Lease was on a healthy one.
- **Fix:** leases are an [indivisible type](../indivisible-types.md). The split is refused, and with the shard of all leases down the controller manager exited and all 10 endpoints stayed.
- **Rejected by reasoning:** keeping only `kube-node-lease` and `kube-system` together. A dead shard with any other part, even an empty one, stalls the same watch.
- **Cost:** the leases are limited to one shard's throughput. In the balancer's model, four times the reference load on nodes with one core now saturates that shard.
- **Tests:** `TestCommandsThatDivideAnIndivisibleTypeAreRefused` and `TestDividedLeasesAreReportedUntilTheyAreJoined` (controller), `TestNoStageDividesTheLeases` and `TestDividedLeasesAreJoined` (balancer), `TestPlanKeepsTheLeasesOnOneShard` (restore).
