# N165: a prompt `recover shard` selected the dead nodes

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** fixed.

- **How it showed:** a plan that was confirmed within 5 s of the loss never finished. `shard add` had the same mistake, and v0.4.0 has both.
- **Cause:** the nodes count as live until `liveNodeTimeout`.
- **Fix:** both commands probe the storage nodes, and omit one that neither answers nor sends its next heartbeat.
- **Cost:** one round trip, or up to 1.5 s directly after a node's failure.
- **Test:** `TestPromptRecoverySelectsRunningNodes` and `TestNewShardAvoidsNodesThatHaveJustStopped` (controller). Both fail without the fix. The script passes.
