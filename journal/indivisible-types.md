# Types that stay on one shard

**Problem.** A watch of a whole type stalls, without an error, while any of its shards is down. Its other shards still acknowledge writes, which one etcd never does.
That removed all endpoints ([E41](bugs/E41-split-leases-remove-endpoints.md)), kept a revoked permission ([N621](bugs/N621-revoked-role-binding-stays-valid.md))
and duplicated a cluster IP ([N622](bugs/N622-stalled-service-informer-duplicates-cluster-ip.md)).

**Decision.** `keyspace.indivisibleTypes` lists leases and the types from whose informers an API server authorizes, admits or repairs. On one shard, a write fails whenever the informer stalls.
No automatic action cuts one, commands need `--allow-unsafe-split`, status reports a cut, and the balancer joins a cut that no rule demands. Other types are cut only if they cannot move as a whole.

| Option (reasoned, not measured) | Verdict |
|---|---|
| End a stalled watch with an error | The informer keeps its stale cache while its relist fails. |
| Let the watch skip the dead shard | Breaks P3: the client would resume after events that it never got. |
| Refuse writes to a type while any of its shards is down | Breaks P5 for pods, the type that most needs it. |
| Fail kube-controller-manager's Lease renewals while any divided type lacks a shard | Would stop N623 and N624, but any shard's outage would then stop all controllers. It also breaks P5. |
| Store the override in the rule | Needs a new format. Without it, status also reports a deliberate split, as an advisory. |
| Join the types that an earlier release's rules divide | The rules are the operator's, and such a move may not fit. Status names the command. |

**Cost.** Each of these types is limited to one shard. Leases take 30% of the reference load's writes, so the scripts that measure several times that load pass the override.

**Open.** Pods, claims and Secrets must be divisible, so [N623](bugs/N623-stalled-informer-deletes-orphans.md) and [N624](bugs/N624-stalled-pod-informer-exceeds-quota.md) remain for them.
