# E20: `--time` refused the oldest time that an error printed

**Found by** a model tester. **State:** fixed.

- **How it showed:** the error's own time was before the oldest state.
- **Cause:** times were printed in whole seconds.
- **Fix:** every time of a state is printed with all its digits.
- **Cost:** none.
- **Tests:** `TestPrintedOldestTimeIsRestorable`.
