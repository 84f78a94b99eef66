# N14: a pause of the coordinators penalizes all nodes

**Found by** a model tester of the core. **State:** fixed.

- **How it showed:** after the coordinators were paused for 7 s, status counted a failure of every other node.
- **Cause:** the catalog's leader measured silence by its clock, which includes its own pause.
- **Fix:** it subtracts the time in which it did not run. Restarting the count instead would let frequent pauses hide a dead node.
- **Cost:** none.
- **Test:** `TestPauseOfTheCoordinatorsIsNoFailureOfOtherNodes` in `internal/coordinator/controller`.
