# Finds of a model tester of storage-witnesses

At commit 1c4bbc9. Scripts are in test/reproductions/storage-witnesses.

## N171: a returning coordinator waits for storage nodes that were removed while it was down (outage; regression since v0.4.0)

- **Promise:** P8. Also docs/failures.md: "A storage node stops counting a minute after its failure".
- **Trigger:** Coordinators 1 to 3, storage nodes 4 to 6. Node 3 is killed. The operator adds nodes 7 and 8, and drains, stops and removes 4 and 5.
  Node 1 is killed, and node 3 starts with its intact disk and boot record. Two coordinators and all storage nodes of the cluster now run.
- **Result:** No put succeeds in the 80 s of the measurement. Node 3 logs `start the absent ones absent="[1 4 5]"`, although 4 and 5 are no members.
  If its machine has restarted, it also logs an `--accept-copied-disk` flag. With that flag it still waits, and logs the same flag.
- **Cause, from the code:** `witnessSelector.getLists` (internal/raftgroup/witness_selector.go, 2f63c02) returns the list on the disk, [4 5 6]. `updateRecord` changes it only after
  the disk check, and `dependsOnRemovedNodes` applies only with fewer than three coordinators. `diskCheck.hasQuorum` needs a write quorum of that list even for a current or accepted disk.
- **Without an operator:** With `KILL=1`, nodes 4 and 5 are killed 16 s apart at a `dead_node_timeout` of 10 s, and puts succeed after that. The result is the same.
- **What ends it** (one run each): Node 1 starts with an empty disk. If the machine of node 3 has restarted, it then still waits for `[4 5]`, and also needs the flag.
- **Script:** returning-coordinator-needs-removed-nodes.py. 3 of 3 runs, 2 of 2 with `REBOOT=1`, and 2 of 2 with killed nodes.
- **Control:** With nodes 4 and 5 kept, the longest stall is 1.8 s (2 runs). With `PROGRAM=kshard-v0.4.0`, it is 2.0 s after the removal and 1.8 s with `KILL=1`.

## Tried without a find

Each case had one key and one client. No rolled-back disk was accepted.

- A storage node's snapshot is restored after the catalog has shrunk from five voters to three. The two coordinators that run had been down during the write. They refuse the disk (1 run).
- A coordinator is replaced while another is down, and then two storage machines restart (4 runs).
- Power loss with one coordinator dead, where one of two storage witnesses is a spare coordinator (1 run).
- A rolling upgrade from v0.4.0, and then power loss with a coordinator and a storage node dead, before and directly after the activation (1 run each).

Power loss here means SIGKILL and an emptied /dev/shm. Unsynced data was kept.

## Leads, from the code only

- `reconfigureGroup` sends `DropReplica` directly after `SetWitnesses`. A successor that misses the version between them cannot fetch marks from its predecessor.
  With another coordinator down, it would confirm no restarted machine. Try a slow disk on the successor.
- The read quorum needs all but one domain of the stale list of N171. One replaced storage node and a zone outage should thus stop a returning, restarted coordinator.
- A smaller catalog gets its marks only from the unacknowledged reports of `sendPeriodicReports`. Try packet loss during the drain.
- Not run: load with random faults and a history checker, zones, changes of roles, and the quorum check of 084bf83.

The first lead became [N233](../bugs/N233-successor-misses-marks.md), and the fix of N171 should cover the second, which was not run. The third was neither reproduced nor refuted.
