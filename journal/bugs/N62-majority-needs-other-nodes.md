# N62: a bare majority of the coordinators stops without other nodes

**Found by** a model tester of the witness protocol. **State:** open.

- **How it showed:** with one of three coordinators down, all writes stopped in each of these cases:
  - More than half of the other storage nodes were down, even drained ones without replicas.
  - Exactly half of them were down, and a second coordinator's machine restarted.
  - The successor of a second coordinator failed before it had joined. With a single coordinator, that failure alone stops the catalog.
- **Cause:** the fix of J1 makes votes and commits wait for witnesses. Those are all storage nodes, and the coordinators after any unfinished replacement.
- **Fix:** drained nodes are no longer witnesses (`TestDrainedStorageNodeIsNoWitness` in `internal/server/node`). The rest is open. Starting the absent nodes ends the wait, also with empty disks. Some such dependency is necessary: a write quorum and a read quorum must share a node besides the disk's owner. It could be narrower, with quorums by zone, and without dead nodes and successors. Each of those changes the witnesses more often, so it first needs the handover that J1 lacks. Quorums without storage nodes would restore P5, but every power loss with a dead coordinator would then need an operator. The fix of J1 stays, because that bug lost writes.
- **Test:** `TestMajorityElectsALeaderWithoutOtherNodes` in `internal/raftgroup` is an expected failure.
