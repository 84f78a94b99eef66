# E9: a partly stored segment blocks the promotion for good

**Found by** a model tester. **State:** fixed from format 7.

- **How it showed:** the location and `--follow` were lost while a segment was being stored. Every `--promote` demanded the location (`standby-cannot-be-promoted-after-follower-loss.py`).
- **Cause:** a standby could only complete a segment.
- **Fix:** the promotion [reverts it](../standby-revert.md). In the script it returned 204 keys to their former state, and took 15.6 s.
- **Cost:** format 7 has a field in the catalog and one in each shard. The reverted objects get new resourceVersions.
- **Tests:** `TestPromotionWithoutTheLocationRevertsAPartOfASegment`, `TestInterruptedCommandsLoseNoWrite` (test/backup), `TestFenceKeepsBothStatesOfAStandby` (simulation), `TestFenceSkipsLateVersionsAndPermitsNoDiscard` (replica), `TestStandbyIsEitherCompletedOrReverted` (catalogstate).
