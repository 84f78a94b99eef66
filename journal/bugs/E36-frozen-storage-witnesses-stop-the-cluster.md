# E36: replaced storage nodes and a lost coordinator disk stop a cluster in format 5

**Found by** a model tester of the upgrade. **State:** fixed.

- **How it showed:** two storage nodes were replaced after the upgrade from v0.5.0, and a coordinator then returned with an empty disk. The catalog never committed again.
- **Cause:** each coordinator counted for its own disk only with two of the storage nodes that v0.5.0 had listed, and nothing updated that list.
- **Fix:** an upgraded coordinator retires its list as soon as the other coordinators answer. [The decision](../mixed-cluster-witnesses.md) has the options and the safety argument.
  The script's longest stall fell from 46 s without a repair to 1 s.
- **Cost:** two log writes and three rounds, once for each coordinator. A retiring disk has two more keys, which earlier releases ignore.
- **Tests:** `legacy_record_test.go` in `internal/witness`. `TestPreviousReleaseAcceptsNoSnapshotOfAnUpgradedCoordinator` in `test/upgrade` commits without storage nodes, and then starts the real v0.5.0 on a snapshot.
