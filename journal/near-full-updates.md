# Disks that are low on space or nearly full

## Whose history is shortened

There was one compaction revision. Any storage node that was low on space, even an empty one, raised it for all shards.

| Option | Outcome |
|---|---|
| Ignore nodes without replicas | Fixes the empty node only. It remains for format version 2. |
| A forced compaction revision for each shard | Not enough. The balancer moves keys off such a shard, and an import raised the destination's revision to the source's, so the loss spread with the moves. |
| That, and a revision for each imported span | Chosen. The store keeps a short list, and drops an entry once its own revision has passed it. |

## Which puts a nearly full shard accepts

It refused all. Kubernetes sets `deletionTimestamp` with an update, so no pod or namespace could be deleted, and
kube-controller-manager lost its lease. The rejected options were reasoned about, not built.

| Option | Outcome |
|---|---|
| Accept every update that does not grow | Each adds a version. 25,000 updates/s of 3 KB fill a reserve of 2 GiB in 30 s, and the nodes exit. |
| Accept only leases and objects with a `deletionTimestamp` | Fails with encryption at rest, and for scaling a deployment down. |
| One token bucket | Any busy controller starves the deletions. |
| A bucket each for leases, deletions and the rest, sized from the free reserve | Chosen. The content of a value selects only the bucket, so a wrong guess refuses nothing that a single bucket would accept. |

The growth check reads the previous value on the leader before the proposal. At apply time it would have needed a new log format.
The leader knows only its own free space, so a follower with much less can still fill up.

With kube-apiserver and kube-controller-manager on disks with 10% free, updates of a 500 KB ConfigMap were accepted and then refused.
A pod, a ConfigMap with foreground deletion and their namespace were deleted after that, and the lease was renewed.
