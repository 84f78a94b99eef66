# Review of the witnesses, the clock rule, the etcd fence, erasure and leases

A model that wrote none of the code read 26b7cd2d, 45e9759f, 40ecb0b6, a0da0c82, ab585dad, 3ae2a3c1, cf48eb5f and 8babe5c4. It ran no tests.
It did not read the vote gate and guard, erasure's changes of the log, `cmd/` or `apiserver/`.

## Findings

1. **A lost write in a mixed cluster.** The new attester counts a coordinator for its own disk without storage witnesses, on which the disk check of b99bb6da relies.
   A new leader B commits with an old coordinator A while C is partitioned. B stops, and A's machine restarts on a snapshot before its report has reached the storage nodes.
   They and C confirm A, and A and C elect a leader without the entry. Fixed; see [the decision](mixed-cluster-witnesses.md).
2. `lastRevision` in `server/erasure/driver.go` belongs to one gateway, so Defragment on three gateways compacts to R + 3. Fixed: the catalog selects the revision.
3. An importer that is paused before `activateFence`, and aborted meanwhile, still fences etcd. Fixed: it checks before the activation, and removes its fence once it finds itself replaced.

## Tests that became weaker

| Where | Change | Now |
|---|---|---|
| `simulation/disk_faults.go` | No disk is lost during another node's disk check, although that overlap is inside the fault model. | Restored. Two faults that keep a node down until others catch up omit their second fault if a disk check still runs after 10 s. |
| `simulation/rollback_faults.go` | The operator accepts disks in every layout, also where six coordinators must recover by themselves. | Six coordinators in format 6 get no operator. |
| `simulation/liveness_issues_test.go` | Reboots use six coordinators. The case of three with a long outage is gone. | Three stall, as documented, and must serve after `--accept-copied-disk`. |
| `simulation/lasting_faults.go` | Link faults no longer start with lagging replicas. | Restored, except for the quarter of the faults that slow the links between healthy nodes. |
| `test/isolation` | `TestHeavyClientsHarmNoOtherInTheirProcess` is deleted. | Restored. As before, it accepts a timeout and no other error. |

## Faults on real processes

Another model tested ed01f2aa with six coordinators: 11 runs with over 28,000 acknowledged writes, through killed zones, a power loss and rollbacks of zones in turn.
No write was missing and no read stale. A second zone that is rolled back within 2.6 s of the first, before its rebuild, needs `recover catalog` (3 of 3 runs); that is outside the fault model.
Seven kills of an import after its fence each left a way to go on. Three restores of one backup continued at rising revisions.
