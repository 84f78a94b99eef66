# A stalled disk regains its leaderships while it is idle

**Found by** an existing test, after an unrelated change had shifted its schedule. **State:** fixed.

- **How it showed:** on v0.4.0, the test below fails for 15 of the seeds 1 to 20.
- **Cause:** a disk without writes has no latency, which the detector took for a recovery.
- **Fix:** within 30 s of a stall of over a second, a sample without a write does not advance the recovery. All 20 seeds pass.
- **Cost:** a repaired disk without any write regains its leaderships up to 30 s later.
- **Test:** `TestOnlyAStalledDiskOutweighsFollowersThatAreFarFromTheCoordinators` in the controller.
