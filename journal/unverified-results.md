# No success without verification

**Problem.** Several commands printed a warning and exited with status 0. `kubeobject` returned empty metadata for a value that it could not read, so a compressed dependent
had no owners (K2). An undo restored Secrets under a retired key, which failed every list of Secrets (K3).

**Decision.** `kubeobject.Parse` returns no object unless the metadata is well-formed protobuf or JSON. Each command has one `Checklist`, and `--accept-unverified` names the entries that the operator accepts.
Every undo now starts with a dry run, so it reads each selected key twice. Kubernetes 1.38 was not available: the tests use values with its header.

| Question | Rejected | Chosen |
|---|---|---|
| What can the API servers read? | Asking one needs its credentials, and a trial write is the damage itself. | The formats of live objects are the evidence. A type is read only until its restored formats have occurred. |
| Does an opaque object keep its owner? | Always refusing would affect every undo with encrypted Secrets. | It does if every object of the backup in its namespace or the cluster's scope still exists. |
| Opaque objects in `recover shard` | Failing would affect every encrypted cluster, after an irreversible step. | The confirmed plan announces them, and they are listed beside the orphans. |
| A backup without any sign of Kubernetes | Its values are opaque, but no garbage collector acts on them. | The Kubernetes postconditions do not apply. |
| The gateway's request limit | A new field would not reach gateways of v0.5.0. | A padded `MemberList`. It tests only the gateway that answers. |

**Warnings that remain.** Unreachable gateways after a recovery are outside the fault model. An object that is terminating in the backup is restored exactly. An etcd without Namespaces is copied exactly.

## Leads

- **A recovery loses the undo floor.** `TestLateWriteOfUndoDoesNotReachARecoveredShard` reproduces it. Raising the floor in `AdoptSeed` would miss empty and filled successors.
  A gateway that routes to a successor knows its recovery, so it now refuses an undo's write whose read precedes that. An undo with a write in flight at that moment fails, and can be repeated.
- **`backup --revision` saves current TTLs.** Confirmed, and documented instead of changed. No object expires before its original time, and a shard keeps no clock for past revisions.
