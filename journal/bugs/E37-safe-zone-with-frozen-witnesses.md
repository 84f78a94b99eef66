# E37: a zone that status called safe stops a cluster in format 5

**Found by** a model tester of the upgrade. **State:** fixed.

- **How it showed:** one storage node was replaced after the upgrade from v0.5.0. `status --wait-until-safe --zone b` passed, and writes stalled without that zone.
- **Cause:** that of [E36](E36-frozen-storage-witnesses-stop-the-cluster.md). Status counted only the replicas of the Raft groups.
- **Fix:** an upgraded coordinator needs no storage node. The script's longest stall fell from 35 s to 1 s.
  For a coordinator of an earlier release, status asks the witnesses as an attester does, and evaluates the attester's own quorum for each node and each zone.
- **Cost:** that of E36, and in format 5 one more round trip for a status without other problems.
- **Tests:** `TestUpgradedCoordinatorNeedsNoStorageNodes`, `TestProbeNamesTheStorageWitnessesOfEachCoordinator` and `TestStatusForbidsTheStopsThatStorageWitnessesDoNotSurvive`.
