# N716: a promotion fails with false advice if the follower crosses a gap meanwhile

**Found by** a model tester, at 6b18c37a. **State:** fixed.

- **How it showed** (`promotion-fails-beside-a-skip.py`): pause the follower until its next segment is pruned, and stop the backup. Start `LOCATION --promote`, and resume the follower 1 s later.
  The follower reaches the end of the log. The promotion fails with `object log/... is missing`, names the standby's former revision, and advises to omit the location.
  With the follower still paused, it succeeds. In the two random rounds that met this, a repeated command succeeded and lost nothing.
- **Promise:** `--promote` stores the remaining segments, also beside a follower. The advice gives up the check for a clean stop, and any segments that the follower has not stored.
- **Cause:** since [N671](N671-resumed-follower-reloads-standby.md), `canLoadLaterBase` is false once another command has advanced `Stored`. A follower then starts a new session, but `explainReplayFailure` takes that for final damage.
- **Fix:** the promotion starts again at the catalog's position, which costs another 5 s.
- **Test:** `TestPromotionContinuesAfterAFollowerHasCrossedAGap` (test/backup).
