# Shared watches in the API server

Without its cache, kube-apiserver decodes each event once for each watch. With 1,000 node watches, a pod write cost it 280 ms of CPU, and a prototype of this design 1.5 ms. The product's CPU has not been measured.

| Choice | Rejected | Reason |
|---|---|---|
| One feed for each requested range | One for each type | An unreachable shard would stall all namespaces. The cost is up to three decodings of an event. |
| An index on decoded attributes, and on stored bytes only for a pod's node | Stored bytes for all | Defaults and conversion can change labels. |
| A gRPC stream for each watch | clientv3's watcher | It queues without bound. |
| Failover in the dialer | A gRPC balancer or a new client | A balancer cannot abort calls, and upstream creates clients of its own. |
| Release the priority and fairness seat at once | After the snapshot | A stalled shard would hold all seats. |

## What the store must add

- A hint is a conjunction of terms "this label or field has one of these values" (`selector.term`), with the apiVersion to which it applies. It belongs in an extra field of Range and WatchCreateRequest. Private snapshots and replays would pass it through `sharedwatch.Source`; feeds need none.
- The store may return more than matches, never less. An event passes if its current or previous value may match. An opaque value or another apiVersion always passes.
- A limit counts returned keys, and a page with `more` is never empty.
- A filtered replay answers progress requests, because a watcher joins its feed by revision.

## Replacing the internal informers

This is read from upstream's source, not built. `OptionalTokenGetter` gets the informer factory before any pod, Secret or service account informer exists, so it can register informers with a store-backed indexer. Two traps remain: `ListAllByNamespace` ignores an indexer's error, which would hide PodSecurity's warnings, and the Node authorizer needs pod events, so filling it on demand needs an indexed list by node.
