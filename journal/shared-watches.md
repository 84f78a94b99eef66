# Shared watches in the API server

Without its cache, kube-apiserver decodes each event once for each watch. With 1,000 node watches, a pod write cost it 280 ms of CPU, and a prototype of this design 1.5 ms. [The API tier](api-tier.md) has the product's figures.

| Choice | Rejected | Reason |
|---|---|---|
| One feed for each requested range | One for each type | An unreachable shard would stall all namespaces. The cost is up to three decodings of an event. |
| An index on decoded attributes, and on stored bytes where the store's parser knows the attribute | Stored bytes for all | Defaults and conversion can change labels. |
| A gRPC stream for each watch | clientv3's watcher | It queues without bound. |
| Failover in the dialer | A gRPC balancer or a new client | A balancer cannot abort calls, and upstream creates clients of its own. |
| Release the priority and fairness seat at once | After the snapshot | A stalled shard would hold all seats. |
