# Finds of a model tester of membership-fixes

The tested commit is d5c4e30. Scripts are in `test/reproductions/membership-fixes`. "The earlier build" is that of the parent of 8342474.

## N281 (outage): an override takes the read quorum from a zone that returns after a power loss

- **Promise:** P8, and `docs/disks.md#restarted-machines`: "If they are in three, one zone may be absent." A regression of 8342474.
- **Trigger:** three zones, each with one coordinator and one storage node. Zone c loses power for 90 s. Zone b fails, and zone c returns.
  Zones a and c are a healthy majority with intact disks, but nothing serves until zone b returns or an operator passes `--accept-copied-disk`.
- **Cause:** `overrideProposer.updateOverrides` in `raftgroup/override_proposer.go`. After a minute the list of the running coordinators is {4, 5}, which `isUsable` accepts
  because it has two domains. It replaces the list {4, 5, 6} of coordinator 3. A list of two domains has a write quorum of one, so its read quorum is both nodes.
  With its own list, nodes 4 and 6 would have sufficed. The comment at `isUsable` names this hazard, but its bound is 2 domains where 3 are needed.
- **Script:** `override-blocks-returning-zone.py`. 3 of 3 runs had no put in 45 s.
- **Controls:** with an outage of 5 s the longest stall is 2.0 s. The earlier build with the 90 s outage stalls for 1.9 s.

## N282 (lost write): a drain query makes a node delete the only copy of writes that a rollback has lost

- **Promise:** DU15 and `docs/disks.md#limits`: "When the write's other holder returns, it ... keeps its data." A regression of 1025be4.
- **Trigger:** all nodes but storage node 6 go back to volume snapshots, take other writes, and run `kshard shard remove 1`. Node 6 returns with acknowledged writes that no other disk has.
  It moves its replica to `removed-shard-1-*`, and deletes that 2 ms later. The other nodes quarantine their disks right afterward, because of its marks.
- **Cause:** `reconciler.handleDrainQuery` in `raftgroup/removed_shards.go` compares only terms and indexes. Both histories elect a leader once after the snapshot, so they have the same term,
  and the longer log of the second one counts as containing the first. `forkDetector` compares entry and term checksums for this reason; `drainedReplica.Last` and `drainQuery.Last` leave `TermChecksum` empty.
- **Script:** `drain-query-deletes-forked-replica.py`. 6 of 8 runs, including those of its first versions. In the others the node kept the directory; the cause of that was not examined.
- **Controls:** without the removal node 6 keeps its replica. The earlier build keeps `removed-shard-1-*`.

## N283 (outage): a paused coordinator founds a second cluster, although the storage nodes have just reported theirs

- **Promise:** `bootstrapper`: no cluster is founded while any node belongs to one; "No data depends on" `reportTimeout`; P7 (clocks and pauses affect only timing). A regression of acd1a1a.
- **Trigger:** all coordinators have empty disks, and the storage nodes run with the data. One configured gateway is silent. The first coordinator is paused for 12 s.
  It founds a new cluster with the other two. That cluster waits for the storage nodes forever, and `kshard status` says "the cluster is forming: 3 of 6 storage nodes have registered", instead of naming the existing cluster.
  No wrong answer was seen; it would serve an empty store if the storage nodes were then emptied or left out.
- **Cause:** `bootstrapper.findFounding` in `catalog/bootstrap.go` counts the replies of this round as present, but takes their cluster IDs only from `findReport`. The round waits 500 ms for the silent
  gateway, and a pause within it expires the reports of the same round. It should check `reply.ClusterID` of `replies`.
- **Script:** `paused-founder-creates-empty-cluster.py`. 4 of 4 runs. With a killed gateway in place of a silent one, 3 pauses founded nothing.
- **Controls:** 8 pauses of 5 s found nothing. Neither do 8 pauses of 12 s in the earlier build.

## N284 (outage): one slow follower stops all writes of a shard with a healthy majority for up to 47 s

- **Promise:** P8, LV1 (at most 10 s) and LV9. A regression of b47a524. `docs/sizing.md` says that writes are delayed, and the journal that their rate is limited; neither allows a full stop.
- **Trigger:** one follower of three is behind a link of 2 or 2.5 Mbit/s, while the shard takes 6.4 MB/s of updates on disks of 500 MiB. Its snapshot is repeated.
  A put of one byte then fails for 18 to 47 s. The follower can never catch up at that rate, so the stalls recur and gain nothing.
- **Cause (by reading):** `Group.ShouldDelayWrites` and `logTruncator.updateRetainedLog` in `raftgroup/log_truncator.go`. Any progress within 10 s keeps `pacingBytes` in force, with no minimum rate.
  `retainedLog.getSize` counts whole segments of 16 MiB, so writes stop until the follower has received a segment's worth, or the snapshot's progress has raised the limit by one. That time depends on the link, not on the disk's size, once the log is at its limit.
- **Script:** `slow-follower-stalls-writes.py` (up to 5 minutes). 3 of 3 runs at 2 to 2.5 Mbit/s: 47, 31 and 18 s. At 5, 8 and 12 Mbit/s, with larger disks, the longest stalls were 3.5, 9.9 and 9.0 s.
- **Controls:** with that follower stopped, no put stalled for 3 s in 160 s. Neither did one in the earlier build, with the slow link, in 300 s.

## Tried without a find

- `upgrade-and-backup/random-operations.py`: seeds 281 (`spares`, 300 s) and 283 (`five`, 150 s) from v0.4.0 through the activation, and 282 (`sample`, 300 s) in format 5.
  The checker found no violation in 547,000 records. No node exited or raised an alarm, and the backups matched.
- About 20 rounds of 25 kills of a node within 170 ms of its start, each followed by an empty disk on a peer, which then needs snapshots (eeb0a32). No error was logged.
  Two runs ended with a failed `--wait-until-safe`, apparently after the tester's own time limit had deleted their directories. Twelve further rounds with diagnostics were safe within 48 s each.
- Idle disk writes with all nodes and with one down, for a feedback loop of numbered marks (edcdd11): 0 and 32 KiB in 5 s.
- Only read: the record keys with checksums in moves, discards and repairs (302a561), the catalog's commands for differences between releases that would change its checksum (6927688),
  and the split vote (5db910d). 390dfd6 was not tested on a nearly full disk.

## Leads

- `forkDetector.findForkIndex` compares the data of appended entries only up to the durable commit index. A last entry above it, with the term and index of another history's entry, may be kept silently.
  In the runs of N282 the witnesses stopped the other nodes first.
- `preserveUndrainedReplica` asks for evidence only in the process that kept the directory, so a restart within those 10 minutes leaves it to the operator.
- `removeDatabases` deletes by the prefix that the retained log shares, and does not wait for a copy in progress.

### Results of the leads

- **The first is a bug, and is fixed:** [N282b](../bugs/N282b-fork-in-an-entry-above-the-commit-index.md).
- **The second loses no data.** The directory stays, and status names it. It is a limit of N225, and has an expected failure there.
- **The third loses no data (by reading).** The retained log holds only copies of applied entries, and is never opened again. Both callers of `removeDatabases` have stopped the group before, so nothing reads it.
  A copy in progress deletes the directory itself when it ends. If it creates a segment during the removal, that removal could fail with an error, after the manifest has been stored. That was not reproduced, and is unchanged.
