# N242: a paused gateway acknowledges a range delete that a recovery has lost

**Found by** a review of [J5](J5-replaced-majority-acknowledges.md), and reproduced in the simulation. **State:** fixed.

- **How it showed:** a gateway was paused after the commit. A shard finished its part, and was recovered from a survivor with the keys. The gateway resumed and reported success.
- **Cause:** only point writes passed `checkLateReply`. The deletion before format 5 checked each batch, but not the earlier ones again.
- **Fix:** both run in `Gateway.RunSpanWrite`, which answers `Unavailable` if a recovery of the range has happened during the call.
- **Cost:** a call of 2 s or more takes one more round. One that a successor has completed also ends as `Unavailable`. The delay that remains in J5 remains here.
- **Test:** `TestPausedGatewayAcknowledgesNoRangeDeletionThatARecoveryHasLost`, for the atomic deletion.
