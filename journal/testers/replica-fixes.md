# A model tester of the fixes to replicas and recoveries

The tested commit is 63cfb215. Scripts are in `test/reproductions/replica-fixes`. The changes under test were 329c9eec, 90954d03, 6f9d2090, 310a57e0,
ad550288, cd5a993b, b4a3f459, 70ce270c, b9de60ed and 22a2f60d.

## N341 (lost write): a finished range delete makes a fill omit the objects of a later backup

- **Promise:** AP9, and `docs/recovery.md`: `--backup` writes the shard's objects, and omits only those of an unfinished range delete. Another case of N291.
- **Trigger:** a coordinator fails during a range delete of all keys, which finishes. `kshard restore` restores the keys into the emptied cluster, and a new backup saves them.
  A shard and the other coordinators are lost, and the catalog is recovered from the stale coordinator.
- **Result:** `recover shard --backup` with the new backup restores 0 of 15,000 objects, and exits with 0. It says that a range delete has removed them. The file still has them.
- **Cause:** `FillSource.readPages` in `internal/tools/transfer/fill.go` compares each object's `ModRevision` with the deletion's revision, but a restore keeps mod revisions.
  The backup's own `Manifest.Revision`, which is far above the deletion's, shows that the deletion does not apply.
- **Script:** `old-deletion-omits-restored-objects.py`. It failed in 2 of 2 runs. The control, whose coordinator fails after the deletion, passes.
- **Parent:** passes, so this is a regression of 90954d03.

## N342 (outage): a returning coordinator waits for storage nodes that failed minutes earlier

- **Promise:** P8, and `docs/failures.md#limits`: storage nodes of two zones suffice, and "a storage node stops counting a minute after its failure".
- **Trigger:** three zones. Coordinator 3 and storage node 6 of zone c fail. After 75 s, node 8 joins zone b and gets the replica. Node 5 of zone b fails, and the cluster still serves 75 s later.
  Coordinator 1 fails, and coordinator 3 returns with its disk and its boot record. No node is removed.
- **Result:** no put succeeds in 75 s, although two coordinators, two replicas and storage nodes of two zones run. Coordinator 3 logs `absent="[1 5 6]"`.
- **Cause:** `canReplaceList` in `internal/raftgroup/override_proposer.go` refuses the list {4}, {8}, because it has two domains and the former nodes are dead but not removed.
  Coordinator 3 keeps {4}, {5}, {6}, which has no write quorum among the running nodes. The function does not check whether the previous list still has one.
- **Script:** `coordinator-waits-for-dead-witnesses.py` (about 270 s). It failed in 2 of 2 runs. The control, whose coordinator stops after the changes, stalls for 1.8 s.
- **Parent:** stalls for 1.8 s, so this is a regression of 70ce270c.

## N343 (outage): the removal of a spare node lets an override take the read quorum from a returning zone

- **Promise:** P8, and `docs/disks.md#restarted-machines`: "If they are in three, one zone may be absent." Another case of N281.
- **Trigger:** zone c loses power. After 80 s, a storage node of zone b without replicas is drained and removed. 15 s later zone b fails, and zone c returns.
  `dead_node_timeout` is 30 minutes, so that the shard keeps one replica in each zone.
- **Result:** no put succeeds in 45 s, and coordinator 3 asks for `--accept-copied-disk`. It waits for nodes 2 and 5, and not for the removed node as in the known issue.
- **Cause:** `canReplaceList` accepts two domains once the previous list has any removed node, since that list "has already lost that tolerance".
  But {4}, {5, 8}, {6} without node 8 still tolerates the loss of zone b, and the override {4}, {5} does not.
- **Script:** `removal-overrides-returning-zone.py`. It failed in 2 of 2 runs. The control without the removal stalls for 2.0 s.
- **Parent:** that of 70ce270c fails too, so the fix is incomplete.

## N344 (failed command): a catalog recovery makes the repetition of a sealed fill fail

- **Promise:** `docs/recovery.md`: an interrupted `--backup` can be repeated with the same backup. The journal names this cost of the fix; the README and the documents do not.
- **Trigger:** a shard is lost during a committed range delete. `recover shard --backup` is interrupted after its seal, and the catalog is recovered.
- **Result:** the repetition fails with `an earlier command has ended the fill`. `--empty`, which the error advises, then serves the correct keys.
- **Cause:** `addDeletionToFills` records the deletion although it is also pending on the successor. The command then tries to delete the written objects, which the seal refuses.
- **Script:** `deletion-blocks-sealed-fill.py`. It failed in 2 of 2 runs. The control without the catalog recovery passes.
- **Parent:** passes, so this is a regression of 90954d03.

## Tried without a find

- **False forks (ad550288):** `check-elections-for-forks.py` ran 88 kills, pauses and partitions with nodes that alternate between v0.4.0 and this release, and 109 with this release alone.
  No replica reported a fork, no node exited, and the checker found no violation in 411,000 records.
- `upgrade-and-backup/random-operations.py`, seed 341 (`sample`, 170 s) from v0.4.0: no alarm, and no violation in 129,000 records.
- **Removed shards (cd5a993b, 22a2f60d):** in 2 runs of `check-removed-shard-directories.py`, a node that had missed four removals kept only the shard that it had led. Status named that directory until it was deleted.
- **A slow follower (b4a3f459):** at 16 Mbit/s, the longest stall of `slow-follower-stalls-writes.py` in 230 s was 5.5 s.
- The trigger of N341 without the loss of the shard: the repeated range delete spares the restored keys.
- `paused-founder-creates-empty-cluster.py` (b9de60ed) and `pending-move-blocks-fill.py` (6f9d2090, 310a57e0) passed once each.
- The fixes of N292, N293 and N296 in 329c9eec were only read.

## Leads

- In format 3, with an upgraded coordinator and a gateway of v0.3.0, `recover shard --backup` replaces the shard and then fails with `unknown operation`, as does `--empty`.
  The keys stay refused. The error advises the cluster's own binary, whose fill has no seal. That was run once, without a control or the parent.
- With the default `dead_node_timeout`, the repair during an outage of zone c put two replicas into zone b, as status warns. The shard then stopped when zone b failed and zone c returned (one run).
- By reading, the comparison of N341 also applies to the unrelated revisions of a backup that `--allow-other-cluster` accepts, and of imported objects.
- By reading, two of four storage nodes that fail within a minute leave an absent coordinator's list without a read quorum, which the parent of 70ce270c overrides.
