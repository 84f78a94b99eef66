# Review of shard bounds, witness batches, indexes and selector hints

A model that wrote none of the code reviewed the protocol changes after ac17fe2b.

| Subject | Commits | Result |
|---|---|---|
| Watches that advance by bounds | f971b700, 09caffe0, ac0d732a, 1d53c098, 3ce4fac2 | No finding. The argument holds for moves, range deletes, expiry, imports, recoveries, restarted members, relays and the activation of format 6. |
| Witnesses | df6e98b9, 3e92de45, 61166223 | No finding |
| The unsalted tail, Raft's fields, the erasure revision | 2b72a786, 72c94b3f, 8c953a48 | No finding |
| The floor of a catalog recovery | 1fb1556f, d33df3f5 | Finding 2 |
| Indexes | 43fe453b, f258b6d9, 6a39ca80 | Finding 1. An erasure awaits the discard of closed entries and the purge of moved spans. |
| Hints and read-ahead | ffe95170, 864077eb, e5e66846, f56f57c4, 91bc0116, 9ba8c90b, 843e25e9 | No finding |

It did not read the backup, `apiserver/`, the benchmarks, the health probes or the gRPC server's eager connections. It did not compare the attribute parser
with Kubernetes, or `legacy_quorum.go` with the source of v0.5.0, and it started no process of v0.5.0.

No simulation seed failed: 100 from 770000 with each of "move that feeds miss", "sequencer churn", "rollback of a zone", "index changes" and "old disk with absent witnesses",
and, with the fix below, 150 from 780000 with all faults and 60 with "altered values".

## Findings

1. **Indexes diverged after the repair of an altered write. Fixed.** A value that is altered in the leader's entry gets the unknown term on all replicas, and its retry repairs only the value.
   At the key's next write, a replica with that value in its cache derived the old term from it, and the others read the term record. The first one also kept an open entry for good.
   An index now reads only term records once it has stored such a value. Repairing the term in the retry was rejected: the repair from a peer bypasses the log.
   Test: `TestIndexesAgreeAfterTheRepairOfAnAlteredWrite`.
2. **The catalog diverges if a coordinator goes back to v0.5.0 after a recovery. Documented.** `openEpoch` raises the history floor and the compaction revision of a recovered catalog, also in format 5.
   For one state and that command, this program gave 5000 for both, and the source of b99bb6da 1000. A coordinator that applies the entry under v0.5.0 therefore differs from the others.
   A floor only from format 6 would let an old plan leave watches silent, and a plan that activates format 6 would break `--max-format-version 5`. So `docs/recovery.md` forbids the step back. Nothing enforces that.

## Leads

- `engine.Erasure` must be repeated after a range deletion, but the replica notices only a released span. The removal of an index and an aborted move also delete ranges.
  An attempt to keep a value that way failed in every layout of one small database, since the rewrite carried the new tombstone down with it.
- An entry that is altered in the memory of one replica now changes its index too, so the comparison rebuilds that replica instead of repairing one record.
- A value that is altered on all replicas stops the backfill of its index, and of all later incomplete ones on the shard, until its key is written. Lists then scan.

## Changed tests

dbdb55b2, 6b402dad and 72c94b3f are at least as strict as before, and so is 2ca558cb for requests without a hint.

| Where | Change |
|---|---|
| `simulation/continuous_backup_test.go` (902e6ba3) | Weaker: the writes pause while the test reads changes, so no write races those pages. |
| `gateway/watch/demands_test.go` (3ce4fac2) | A wide watch may lag by 20 events instead of 10, since reads of bounds are now spaced. The test also limits those reads. |
| `gateway/watch/hint_test.go` (808fd8f9) | Weaker: shared replays may read 20,000 events instead of 10,000. The commit gives no reason. |
| `storage/wal` (2b72a786) | Forged records after the hint of an unsalted log must now make the disk suspect. The expected failure for a torn write without its header now asserts that the log is refused. |
| `gateway/watch/feed_test.go`, `replica/feed_test.go` | The tests of continuous feeds went with that feature. Those of merged feeds replace them. |
