# C7: the memory alert tolerates a node above its limit

**Found by** a review of the documented promises. **State:** fixed.

- **How it showed:** P9 says that no node passes `--memory-limit`. `KshardMemoryAboveLimit` fired only at 1.2 times the limit for 10 minutes, and the
  manual listed a killed gateway as a matter of tuning.
- **Cause:** neither was updated when the limit [became a bound](../flow-control.md#the-smallest-memory-limit).
- **Fix:** the promise stands. The alert fires on the first sample above the limit. The manual names the settings that override the limit, and calls any other excess a bug.
- **Test:** "one sample above the memory limit" in `deploy/monitoring/alerts_test.yaml` fails without the fix.
