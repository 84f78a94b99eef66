# Finds of a model tester of range-deletes

Tested at 5720ac3: atomic range deletes (0910a4c, 2a86f5f) and reserved lease IDs (b6eaa49). The undo at the size limit (746019f) was only read.
The scripts are in `test/reproductions/range-deletes`. No run showed a lost write.

## N161: `backup --skip-unreachable` omits a healthy shard during a range delete

- **Severity:** other. The backup is incomplete, with a warning and exit status 0.
- **Promise:** a backup waits for a range delete for up to 2 minutes (`docs/etcd-api.md#deleting-a-range`). The flag omits shards that do not answer (`docs/backup.md`).
- **Trigger:** no fault. A deletion that lasts over 10 s (100,000 Events) covers the first span of a shard. The backup lacks that whole shard, including 100 Secrets outside the range.
- **Cause:** `findUnreachableSpans` in `internal/tools/transfer/partial_backup.go` probes one span for 10 s. It takes the wait in `listReader.waitForDeletions` for an unreachable shard.
- **Script:** `partial-backup-omits-deleting-shard.py`, 2 of 2 runs, with 10 of 110 objects. The control, without the flag, saves all 110 after 20 s.

## N162: `recover catalog` leaves half of a committed range delete

- **Severity:** wrong answer.
- **Promise:** "It deletes all keys of the range or none" (`docs/etcd-api.md#deleting-a-range`). "A recovery of the catalog commits a deletion if any disk has seen its commit" (`docs/architecture.md#range-deletes`).
- **Trigger:** the catalog and one of two shards lose their majority during a committed deletion. That shard's survivor was down when the fence was written.
  The plan prints `The range delete ... is committed, and continues`. Afterward one shard has deleted its 15,000 keys, and the other serves its 15,000.
  The plan also prints the general `MAY BE LOST` line for that shard's changes.
- **Cause:** `planner.decideDeletions` in `internal/tools/recovery/deletions.go` adds only shards with a survivor that has the fence. It ignores `PendingShards` in the surviving catalog.
- **Script:** `catalog-recovery-leaves-partial-deletion.py`, 2 of 2 runs. The control, whose survivor has the fence, deletes all keys. So does `recover shard` from the stale survivor (`RECOVER_SHARD=1`).

## N163: a partial backup of a revision inside a range delete fails

- **Severity:** other. It blocks an undo, until the operator selects an earlier revision. The error does not suggest that.
- **Promise:** with a `--revision` or `--time` inside a deletion, a backup saves the state before it (`docs/etcd-api.md#deleting-a-range`). `--skip-unreachable` saves a past state beside an unreachable or recovered shard (`docs/backup.md`).
- **Trigger:** `backup --skip-unreachable --revision R`, with R inside a finished deletion on shard 1. If shard 2 is down, the command fails after 130 s with `the cluster is unavailable`.
  If shard 2 has been recovered, it fails at once with `the revision has been compacted`.
- **Cause:** `Server.findReadableRevision` in `internal/gateway/ingest/server.go` counts the whole key space, including the spans that the backup omits.
- **Script:** `past-partial-backup-fails-inside-deletion.py`, 2 of 2 runs, and 1 of 1 with `RECOVER=1`. Both controls, at a revision before the deletion, pass.

## N164: a repeated range delete hangs on a shard without a majority

- **Severity:** other. The call gets no answer until the client's deadline (60 s in the script).
- **Promise:** "A shard of the range is unreachable: `Unavailable`. The message says whether the deletion is committed" (`docs/etcd-api.md#deleting-a-range`).
  That table lets a call wait for another running range delete, but here the only other one is aborted.
- **Trigger:** two of a shard's three replicas are down. The first call gets `Unavailable` after 3 s, and the client repeats it.
- **Cause:** the aborted deletion stays pending on that shard, so `StartDeletion.apply` returns `ErrConflict`. The count does not fail while one replica runs.
  `Deleter.DeleteRange` in `internal/gateway/rangedelete/deleter.go` then loops without a timeout or a check for a leader.
- **Script:** `repeated-deletion-hangs-on-unreachable-shard.py`, 2 of 2 runs. The control, with all three replicas down, gets `Unavailable` twice.

## N165: a prompt `recover shard` places the successor on the dead nodes

- **Severity:** outage. The window is a few seconds, so it mostly affects scripts. v0.4.0 has it too.
- **Promise:** with enough running storage nodes, the command "returns once the new shard serves" (`docs/recovery.md#a-shard`).
- **Trigger:** `recover shard 2 --empty` offers a plan 1.2 s after the shard's three nodes die, and it is confirmed at once. Shard 3 gets those three nodes, although three others run.
  The command was still waiting after 300 s. `kshard status` suggests a recovery of shard 3.
- **Cause:** `planRecovery` in `internal/coordinator/controller/admin_recovery.go` keeps hosts that have just failed to answer `listSurvivors`. They count as live until `liveNodeTimeout` (5 s).
- **Script:** `prompt-recovery-selects-dead-nodes.py`, 2 of 2 runs, and 1 of 1 with v0.4.0. The control, which waits 10 s, passes.

## N166: 40 range deletes with long prefixes expire reads of other keys

- **Severity:** other, minor. A correction of the document may suffice.
- **Promise:** reads of other keys expire only after "more than about 2,000 range deletes" (`docs/etcd-api.md#deleting-a-range`).
- **Trigger:** 40 deletions of ConfigMaps and Secrets with prefixes of 4 KB. Lists of Pods then fail as compacted at 7 of 40 retained revisions.
- **Cause:** `deletionState.addIntervals` in `internal/replica/apply_deletion.go` merges intervals above 256 KiB of span bounds, not above a count.
- **Script:** `long-prefix-deletions-expire-other-keys.py`, 2 of 2 runs. The control, with prefixes of about 50 bytes, passes.

## Tried without a find

Each ran once.

- `check-deletions-under-faults.py`: 120 s of kills, pauses and moves on three shards, with 1,162 deletions and 41,671 concurrent lists. It found no partial count, surviving key or wrong `deleted` count.
  About 9,300 grants with 50 TTLs were used through random gateways, and no ID was refused. No grant failed, but clientv3 retries `Unavailable` for grants. No call in it got "deleted no key".
- `backup --skip-unreachable` and `recover shard --backup` after the loss of a shard during a committed deletion. The successor finished the deletion.
- Up to 5,000 waiting puts, 3,000 waiting lists or 60 MB of waiting values in a deleted range. Other keys on the same connection waited at most 0.17 s.
- A deletion of 700 values of 1.4 MB under a watch with `prev_kv`: all events arrived, and the nodes stayed below their 512 MiB limit.
- `shard remove` during a deletion. The hidden interval moved, and a backup inside it saved the earlier state.
- Bounds that are not valid UTF-8, and a deletion of the whole key space.
- `finish-upgrade` after an upgrade from v0.4.0, during a non-atomic deletion, followed by an atomic one. The two counts added up exactly.

## Leads

- Not run: kube-apiserver, partitions, nearly full disks, TTL expiry or compaction during a deletion, splits, and the undo at the size limit.
- An API server's watch cache may serve a part of a deletion, since each DELETE has its own revision.
- `DeleteRange` also loops without a timeout on `ErrDeletionPending`, when a committed deletion is pending on a dead shard.
- `getLimitedSize` ignores the failure branch of a Txn with `CompareLastChange`, so a put there may exceed the size limit by `maxUndoOverhead`.
