# N36: a partition of the coordinators penalizes all other nodes

**Found by** a model tester of the fixes to storage and gateways. **State:** fixed.

- **How it showed:** after three partitions of 7 s, all storage nodes and the gateway were penalized.
- **Cause:** the controller judged each node's silence alone. The fix of N14 covered only a pause of the controller.
- **Fix:** `detectIsolation` counts no failure while most nodes are silent.
- **Cost:** a failure of most nodes at once earns no penalty.
- **Test:** `TestPartitionOfTheCoordinatorsIsNoFailureOfOtherNodes` in `internal/coordinator/controller`.
