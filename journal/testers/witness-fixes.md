# Finds of a model tester of witness-fixes at 6ce24d9

Run each script with `reproductions/run`. `PROGRAM=kshard-v0.4.0` selects that release. Each node has a private `/dev/shm`.
A reboot is emulated by clearing it, so the boot ID stays. No real systemd, kubelet or container engine ran.

## W1. Dead storage nodes stop healthy shards once one coordinator is down (P5, P8, LV1, LV7, LV8)

A regression. docs/failures.md#limits states the mechanism, but P5 is the brief's, and P5 and P8 in docs/architecture.md are unchanged.

| | `empty-dead-nodes-stop-all-shards.py` | `dead-shards-stop-healthy-shard.py` |
|---|---|---|
| Layout | 3 nodes with all roles and 2 storage nodes, as docs/disks.md recommends | 3 coordinators, 9 storage nodes, 3 disjoint shards |
| Trigger | The 2 storage nodes are drained and stopped. One other node dies. | 5 nodes of shards 2 and 3 die, and 1 coordinator. |
| Expected | Every group has a majority, so writes continue. | Shard 1 has all its replicas, and serves. |
| Got | No put succeeds in 30 s. `node remove` gets no result, and the catalog cannot commit one. | Puts to shard 1 stop after 10 s, for the remaining 90 s. Reads work. |
| Repeats | 2 of 2 | 2 of 2 |
| Control, v0.4.0 | Both pass | Both pass |

In the second case, status gives a wrong cause: `node 4 gets no revisions; it must reach a majority of the coordinators`, which it does.
By reading, the stall there begins with the sequencer's next catalog command. That is early in a young cluster (the gap), and otherwise at the ceiling or a coordinator's restart.

Cause: raftgroup/witness_quorum.go:59 needs half of `StorageNodes`, and server/node/storage.go:115 lists every registered one, also if it is dead, drained and empty.
Possible fix: let the write quorum need no storage node, as with three nodes, and make a start without a boot record pay instead. At least, let the catalog drop
dead and drained nodes from the list, and name the witnesses in status. Only the former restores P5.

## W2. A retained `--accept-copied-disk` accepts a later rollback (P1, DU4, DU6)

`retained-accept-flag-accepts-snapshot.py`. Three nodes have all roles, and node 3 is down. Node 2 gets a new `/dev/shm` and waits. The operator stops it, takes a snapshot,
and adds the flag from the log, which "may stay" (docs/disks.md). Nodes 1 and 2 acknowledge `new`. Both stop. Node 2 starts on the snapshot, with another new `/dev/shm`, beside node 3.

Expected: it waits for node 1. Got: a read returns `old`. 2 of 2. The control without the flag passes. v0.4.0 has no such ID (it has J1 itself).

Cause: raftgroup/suspicion.go:164 and :89. The ID hashes the disk record, the boot ID and the boot record's sequence, which is 0 again in each new pod of one boot.
It needs a snapshot of exactly the accepted state, which is when a careful operator takes one.
Possible fix: include a random nonce from the `/dev/shm` directory, together with a `hostPath` for it (else adding the flag changes the ID). Or tell operators to remove the flag.

## W3. After a downgrade, the boot record vouches for an old snapshot (P1, DU4, with UP2)

`downgrade-leaves-stale-boot-record.py`. Three nodes have all roles, in format 4. Node 2 stops and gets a snapshot, node 3 dies, and node 2 runs v0.4.0. `new` is acknowledged.
Nodes 1 and 2 stop, and node 2 starts the current release on the snapshot, beside node 3.

Expected: it waits for node 1. Got: `old`. 2 of 2. The control without the downgrade passes. v0.4.0 has J1 itself. docs/upgrades.md lists weaker checks, but not this one.

Cause: suspicion.go:169. v0.4.0 leaves the record at the snapshot's number, so `isDiskCurrent` replaces the read quorum. By reading, so does any run with another user ID or `/dev/shm`.
This is the kind that the J1 journal lists as "read, not reproduced".
Possible fix: before format 5 is active, let a record only make a disk suspect. Or make its deletion a step of the downgrade.

## W4. A catalog learner counts as a witness, and the voter that it replaces does not (P8, OP3, OP6)

`catalog-learner-counts-as-witness.py`. `node drain` of a coordinator picks a spare that has just failed, and one other coordinator fails too. With `COORDINATOR_COUNT=1`, only the spare fails.

Expected: the healthy majority of the voters commits, and reverses the replacement. Got: the catalog commits nothing, so `shard add` fails, and there is no reversal in 100 s.
After a process restart of a healthy coordinator, no put succeeds in 70 s. 2 of 2 with three coordinators, 2 of 2 with one. The control (three coordinators, no drain) passes.
v0.4.0 still commits, so that part is a regression. It has the outage after the restart too.

Cause: server/node/storage.go:101 takes `ListSequencerCandidates`, which changes when the replacement is planned. The command that would undo it needs the new list's quorum.
Possible fix: keep the leaving voter as a witness until its successor votes and has fetched the marks. Growth from 1 to 3 and from 3 to 5 uses the same list (not run).

## W5. With an even number of storage nodes, a coordinator's reboot during a zone outage stops the cluster (P8)

`reboot-during-zone-outage-stops-cluster.py`. The layout is deploy/cluster.yaml with the fourth storage node that docs/deployment.md recommends. The zone with two of them is down,
and a coordinator restarts without its boot record.

Expected: recovery. Got: no put in 45 s, and the log asks for the flag. 2 of 2. The control and v0.4.0 stall for 1.8 s.
It follows from "most of the other storage nodes" in docs/disks.md, but CHANGELOG.md and docs/failures.md name only three nodes with all roles.

Cause: witness_quorum.go:64. Possible fix: break ties by a fixed node, or use an odd subset that is spread over the zones.

## W6. Empty storage nodes and a restarted coordinator wait for each other (P8, docs/failures.md#limits)

`empty-witnesses-and-coordinator-deadlock.py`. In the roles of deploy/cluster.yaml, coordinator 1 is down, the process of coordinator 2 restarts, and storage nodes 4 and 5 start empty.

Expected: "A lost one counts again once it runs with an empty disk". Got: status fails for 45 s, so `recover shard` has no catalog. The log names only node 1, and no flag.
2 of 2. The control passes. v0.4.0 has it too, without that sentence.

Cause: disk_check.go:138 counts only nodes that have their marks. They fetch those from two verified coordinators (witness.go:116, :193).
Possible fix: a disk with `isDiskCurrent` needs nobody's old marks, so count `hasAnswered` there.

## Review of the protocol

| Step of the J1 argument | Conclusion |
|---|---|
| A checked incarnation has every attested write | It holds for a read quorum and one list: I checked each pair of quorum kinds, and both orders of mark and start. The argument omits `isDiskCurrent`, which uses no read quorum. That needs "every process on this disk wrote this record" (W3) and "an acceptance applies once" (W2). |
| One vote in a term | It holds. The gate takes the mark after the vote is durable. |
| Later leaders have a committed entry | It holds for one rollback. `commitGate.latest` keeps the acknowledgement of a member's former incarnation until the new one sends its own. So "one disk at a time" lasts until that member has caught up, not until it has passed its check. |
| No clocks | It holds. |
| The witnesses do not change | They change when a replacement is planned (W4). `witnessView.reported` is only in memory, so a lagging witness forgets the newer list at a restart. |
| J3 | It follows from J1. |
| J5 | It holds while the coordinators keep their views. attester.go:93 also counts a reply with `MayLackMarks`, or from a node without a view yet, whose `ReplacedShards` is empty. |
| J10, J24 | I found no fault in the main paths, by reading only. `suspectReplica` reuses `startID`, so a flag that accepted this start also lifts a later fork's vote guard at the next restart. |

- P5 and P8 no longer hold as written (W1, W4, W5). 6ce24d9 narrowed the simulation's check, and not the promises. The claim that no protocol avoids the wait of three nodes is right.
- By reading, five nodes with all roles need four for a start after a power loss. The documents name only three nodes.
- deploy/kubernetes/kshard.yaml has no volume for `/dev/shm`. A pod keeps it only across container restarts. Each upgrade, flag change or stop of a static pod makes a new pod, which counts as a reboot. Mount a `hostPath`.
- Failover between distant zones takes about twice as long. At a round trip of 0.6 s: 10.8 to 17.6 s (7 runs), against 4.6 to 12.0 s for v0.4.0 (6 runs), with a bound of 22 s.
  At 1.2 s, 2 of 7 exceeded LV1's 34 s (37.0 and 47.5 s), and so did 1 of 6 of v0.4.0 (43.5 s). The CPUs were shared with other runs, so this is a lead.
- With one storage node down and 7,900 writes/s, a coordinator wrote about 11 MB/s to its disk. Its directory was about 35 MB in the last two samples.

## Run without a find

- 4 runs of 150 s with the earlier tester's `history-check`: 3 nodes with all roles, 3 + 3, five mixed nodes, and upgrades and downgrades with v0.4.0.
  They had 26 block-level rollbacks under load, power losses, kills, pauses and cut links: 185,000 writes, 0 violations, 0 crashes.
- 5 rounds of the documented acceptance after a power loss with one of three nodes down: 18,000 writes, 0 violations.
- The reproductions of J1, J3 and J5 (also with `PAUSE_ONLY=1`) pass.

## Leads

- attester.go:60 has one `progress` for each node. A group that withholds an acknowledgement of the former incarnation resets the progress of the other groups at each retry.
- The J5 and J24 cases of the table, and a restart of a lagging witness during a change of coordinators.
- A rehearsal on a copy on the same machine shares the disk ID, and so the boot record, with the original.
- A VM snapshot with memory restores the boot ID and the record along with the disk.
- J4, J10 and J24 got no targeted run on real processes.
