# N241: a checkpoint is empty after a crash during an open

**Found by** the simulation test of [N162](N162-catalog-recovery-leaves-partial-deletion.md), which cuts the power during `recover inspect`. It was not reproduced with real processes. **State:** fixed.

- **How it showed:** the repeated inspection reported a shard's intact survivor as damaged, and the plan declared all its keys lost. Shard recoveries and scrubs take the same checkpoints.
- **Cause:** Pebble's checkpoint copies as many bytes of the manifest as this process has written. An open starts a manifest only if it replays a log file.
  A crash between that step and the creation of the next log file leaves none to replay, so checkpoints had an empty manifest until the first flush.
- **Wrong guess:** that the crash had damaged the replica. Only its copy was malformed.
- **Fix:** `engine.Open` flushes if the open has started no manifest.
- **Test:** `TestCheckpointIsIntactAfterACrashDuringAnOpen` crashes before each file operation of an open.
