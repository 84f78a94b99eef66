# The order of restores that share no data

## Problem

Backup A is restored, that cluster's backup is restored, and A is restored again, all within six days. The last cluster started 2^40 below the one before it.
Catalog recoveries from old disks did the same (J6, F17).

## First attempt: jumps of 2^40, and a record of floors

A floor f(d, t) must be at least d + 2^40 for data with the last revision d, because the clock may be wrong. The second restore is thus at least f(A, t1) + 2^40, and f(A, t3) must exceed
that. The third command sees the same input whether or not the others ran, so f(A, t) must gain 2^40 in the time of two restores. At one minute, the range of 2^52 lasts three days.

| Option | Verdict |
|---|---|
| No jump if the clock looks plausible | A first restore would depend on the clock, against P7. |
| Require `--min-revision` | It breaks the documented command of v0.4.0, and after a disaster the operator may not know the number. |
| A range of 2^62 and a faster clock term | v0.4.0 could not restore such backups, and JSON numbers would lose digits. |
| Raise the sequencer for a client's higher revision | Any client could use up the range, and writes before its arrival are wrong already. |
| Record each floor in the user's state directory | Built for v0.5.0, and since deleted. |

Records are linked by cluster IDs, so a high `--min-revision` of one cluster does not reach another. A record counts with the clock's rate and no further jump:
with one, daily rehearsals would use up the range, and would put the cluster above a later restore from another machine. A file that cannot be used causes a warning.

That failed for other users and machines, and produced N552 and N571 to N573. The proof above was a wrong guess: it assumes the jump, which itself puts a cluster ahead of the clock.

## The rule now: no cluster passes the clock

`base/cluster/revision_floor.go` has the invariant. The figures below are computed.

| Question | Chosen | Rejected |
|---|---|---|
| Rate | 10 revisions per µs: 1.25M writes/s, until 2053 (2040 in format 5). In January 2027 that is over 200 jumps above the former term, so the clusters of earlier releases are behind the clock. | 2 per µs permits only 250,000 writes/s. 8 leaves no margin at 1M. 16 lasts 17 years. |
| Tolerance | 5 s. A restore waits for it during its copy, and a plan before it writes its file. An import relies on its quiet period. | 10 s doubles the wait. |
| Second clock | The gateway's for a restore or an import. For a plan, each node's at `inspect` and `apply`. | The coordinators' median needs a message that format 5 lacks. |
| Floor of a recovery | In the plan, where a refusal reaches the operator. A plan that is used after another cluster has served is like a replaced cluster that returns: its revisions are lower, and watches from the other expire. | At the first start: format 5 has no command for that alone, and one unchecked clock would decide. |
| Limit of the ceiling | The leader refuses a raise until its monotonic clock permits it. Each term starts without credit, so nothing is stored. | A stored origin needs format 6. |
| Watch from a cluster that was ahead | It expires 65,536 above a fresh sequencer read, which a resumed watch already makes. | A comparison with the ceiling needs a fresh catalog. |
| Return to etcd | `--bump-validity`, 5 minutes by default. The load waits for its end, also after a failure. | A fixed time would lengthen a script's outage. |

An import continues at the clock too, because a second import of one etcd would reuse the revisions of the first.

## The end of a restore, an import or a fill

A catalog recovery has only the shards' logs. The last call of a restore therefore waits until each shard returns changes, which it does only after its seal.
The first attempt used a scan, and failed on all 8 seeds of `TestCatalogRecoveryAtTheEndOfARestore`: a replica with a stale view answers the scan of a gateway that has seen the finish.
A fill has its seal in the log before the command exits, and cannot change afterward, so the plan opens it.

## The floor of a catalog recovery

A plan once fixed the floor. If the operator then restored a backup elsewhere, served from it, and applied the old plan later, revisions went back.

| Option | Result |
|---|---|
| `apply` refuses a plan above some age | Any age leaves a window, and a node can start long after `apply`. |
| A further command that opens the cluster | Changes a released procedure. |
| The first catalog leader selects the floor again | Chosen. It needs no new command in the log, and costs 5.25 s at the first start. |

The leader's clock alone decides. `plan` has shown that it is not ahead, by its report's time, and `apply` that it is not behind.
