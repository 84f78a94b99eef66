# The etcd API as the boundary

## Problem

kshard must sit under Kubernetes API servers. The interface decides what operators must change, and how much of etcd must be reproduced in a sharded store.

## Options

| Option | For | Against |
|---|---|---|
| Implement `storage.Interface` inside kube-apiserver | Selectors could be pushed down; no gRPC hop | A fork of kube-apiserver for every release |
| One etcd per type, by `--etcd-servers-overrides` | No new code | Cannot split a type, move one live, or separate custom resources |
| All of the etcd API | Any etcd client works | Multi-key transactions, range deletes and lease revocation span shards, so they need two-phase commit. kube-apiserver sends none of them. |
| **The part that kube-apiserver sends, plus `etcdctl` basics** | Unmodified API servers; every write is one key on one shard | Other etcd applications may not work |

Only the last was built. The others were rejected on these grounds, without measurement.

## Decisions at the boundary

- **Refuse rather than approximate.** An ignored sort order or revision filter would give a wrong answer silently. The front end translates the whole request before anything reaches a shard, so a refusal changes nothing. Only options that cannot make an answer wrong are ignored: `serializable`, `physical` and `fragment`.
- **A Txn is one `wire.Write`.** The shard returns the previous version and the revision. The front end derives every operation's response from those two, also a read after the put. So shards know nothing of branches.
- **No `DeadlineExceeded` or `Canceled`.** clientv3 resends a Txn after either, and the copy then loses its compare against the first. `convertError` maps both to `Unavailable`, and the server ignores `grpc-timeout`. A stalled call is reset with `ENHANCE_YOUR_CALM`, because grpc-go reports the usual `CANCEL` as `Canceled`.
- **Stateless leases.** One API server lease covers keys in many namespaces, hence many shards. A lease table would put a shared dependency on the path of event writes. The ID holds 25 bits of TTL, a 22-bit serial number and a 16-bit checksum. Encoding the deadline instead of the TTL would have made clock skew expire keys early. The price: a key can outlive its etcd counterpart by the lease's reuse period (up to 60 s), and one in 65,536 foreign IDs passes the checksum.
- **Limits per shard, not per connection.** One connection carries all namespaces of a type. With a low `MAX_CONCURRENT_STREAMS`, requests to one dead shard would fill it, and grpc-go would queue the requests to healthy shards behind them. So the stream limit is 65,536, and the front end counts unanswered bytes per shard. Lists have their own allowance, so that a relist storm leaves room for writes. A cancelled request counts until the shard client gives up, because its memory is held until then.

## What went wrong

- The first `Status` reported `dbSize` 0 until the shards had reported their sizes. `etcdctl endpoint status --write-out=table` divides by it and panicked. It is now at least 1.
- The first limit on unread response bytes also counted lists. One large list in transit would then have refused the point reads and writes on its connection. Lists and watches already have limits in the gateway, so the gRPC server now exempts them (`Stream.HasOwnLimits`).
