# N850: a promotion fails if the follower loads everything during its wait

**Found by** a model tester, in 91f6ae7a. **State:** fixed. It is the remainder of [N643](N643-promote-and-follower-replace-each-other.md).

- **How it showed:** a paused follower resumed during `restore LOCATION --promote`, and replaced the standby's data. The promotion exited 1, and advised to promote a state that no longer existed. Nothing was lost, and a repetition succeeded.
- **Cause:** only a failed load checked whether a follower had replaced the promotion's ingest. Any other step reported the conflict.
- **Fix:** a promotion makes that check after every failure, and starts again.
- **Test:** `TestPromotionContinuesAfterAFollowerHasLoadedEverything`.
