# Recovery from a lost majority

## Problem

Two lost disks of one group, even the catalog's 300 KB, forced every object back to the last backup.

## A shard

| Option | Verdict |
|---|---|
| Force a new configuration on the survivor, as etcd does | Not built. A returning majority elects its own leaders under the same shard ID, and gateways and the sequencer compare terms by that ID. |
| Back up the survivor, and restore into a new shard | Not built for survivors: it changes every revision. It is what `--backup` does. |
| A new shard ID, founded from a checkpoint of the survivor | Chosen. The checkpoint is hard links, and ordinary snapshots fill the other founders. |

A returning majority with a stale view, and a stale gateway, can still reach the sequencer. `RaiseAllBounds` alone does not
stop them, since their leader closes later revisions. So the recovery seals the epoch, and only a node whose view has the
recovery can use the next one. That one rule covers writes, validated reads, lists and feeds, and needs no new message field.
It costs one epoch change. After a recovery, nodes learn of later epochs only from the catalog.

Each part removed alone, in 32 seeds of `TestShardRecoversFromALostMajority`:

| Removed | Failing seeds |
|---|---|
| The seal | 32 |
| Expiry of running watches | 30 |
| Refusals that name no members | 23 |
| The relay's check of its caller | 1 |

## The catalog

| Option | Verdict |
|---|---|
| Promote the surviving coordinator | Not built. It may have missed moves and repairs, and its state would then delete current replicas. |
| Store the catalog on every node | Not built. It adds writes to every cluster, and those copies can be stale too. |
| Collect reports from running nodes | Not built. A node cannot pass its disk check without coordinators, and a fence would need a new field in every message. |
| Reports from stopped nodes, and a new cluster ID | Chosen. The cluster is down anyway, and the existing check of cluster IDs is the fence. It costs two commands on each node. |

A shard whose replicas disagree at the ends of their logs, or that is in a move, goes through the shard recovery. That
copies it again, but spares the plan a case for each step of a move or a membership change.

## What failed

- The plan listed a voter that had not yet received its snapshot as absent. Its node could then neither delete nor replace it (14 of 200 seeds failed, one for the next reason too).
- A second recovery could start at a lower catalog version than the first had reached. Each disk now records the plan's version.
- The lost shard's replicas counted as load, so its successor avoided the wiped nodes.
- By reading: once the catalog no longer listed the lost shard, its nodes would have deleted their `quarantine-N` directories.
- A successor kept the joint configuration of its source, which diverged its replicas and crashed one (2 of 200 seeds).
- A new controller founded a successor on dead nodes (1 of 200 seeds).

## Review

| Gap | Change |
|---|---|
| Clients saw a shard while a backup filled it, and also the empty shard of a catalog's plan | The recovery's record has `IsFilling`. It arrives with the routes, so no gateway can reach the shard without it. Revisions below the end of the fill expire. |
| A gateway with a stale view passed on the old group's late acknowledgement | The command waits for the catalog version in each live gateway's heartbeat, and names the silent ones. Waiting for those would hang whenever a lost node was a gateway. A sequencer round after each commit would close the gap, at a cost to every write. |
| Two catalog recoveries, or two restores, started at one revision if the cluster was within 2^40 of the clock's term | Each disk records its plan's first revision, and a restore adds the backup's age. A backup from before several such jumps still needs `--min-revision`. |
| Replicas without any later entry raised `unknown_entries` | They are deleted once a majority of the successor has their entries. An uncommitted end in an earlier term may have been committed without the source, so it is still kept. |

The hazards in `internal/simulation/hazards/recovery_test.go` each failed seed 1 or 5.

**Open:** a silent gateway can still acknowledge a lost write, as above. Later faults are in [recovery-preconditions.md](recovery-preconditions.md).
