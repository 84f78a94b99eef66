# N62: a bare majority of the coordinators stops without other nodes

**Found by** a model tester of the witness protocol. **State:** fixed, except where P1 forbids it.

- **How it showed:** with one of three coordinators down, all writes stopped in each of these cases:
  - More than half of the other storage nodes were down, even drained ones without replicas.
  - Exactly half of them were down, and a second coordinator's machine restarted.
  - The successor of a second coordinator failed before it had joined. With a single coordinator, that failure alone stops the catalog.
- **Cause:** the fix of J1 makes votes and commits wait for witnesses. Those are all storage nodes, and the coordinators after any unfinished replacement.
- **Fix:**
  - A write needs [storage nodes of two failure domains](../storage-witnesses.md), which the majority of any shard on them has. A restarted machine needs all but one domain.
  - Drained nodes, and those that have been silent for a minute, are no witnesses.
  - The catalog's command `SetWitnesses` makes a successor a witness once it votes. It fetches the marks after that.
  - Status names the absent witnesses. It used to blame the links to the coordinators.
- **Failure on the way:** status reported no problems between the promotion of a fifth coordinator and `SetWitnesses`, and `TestCoordinatorsGrowToFiveAndShrinkToThree` stopped two nodes there. It now reports that step.
- **Cost:** see the decision. Silent nodes and successors need format 5.
- **What remains:** a shard whose majority includes a coordinator, or is in one zone, stalls if a coordinator and the other domains fail within a minute.
  A successor that becomes a witness late shifts the moment from which the loss of two former coordinators is survived, by one commit.
- **Tests:** `TestMajorityElectsALeaderWithoutOtherNodes` in `internal/raftgroup` has five cases that fail without the fix, and two expected failures. `TestHealthyShardServesWithoutMostStorageNodes` in `internal/simulation`,
  `TestCatalogCommitsWithoutAVoterAndTheSuccessorOfAnother` and `TestStatusNamesTheWitnessesThatTheCatalogAwaits` in `internal/coordinator/controller`, and `TestDrainedStorageNodeIsNoWitness` in `internal/server/node`.
