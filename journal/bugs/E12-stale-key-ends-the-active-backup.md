# E12: a command with the former key file ended the active backup

**Found by** a model tester. **State:** fixed.

- **How it showed:** the second command took over, and the active one failed.
- **Cause:** segments with another key counted as damage, and the wait for an active writer was measured from the last readable one.
- **Fix:** a last segment with another key refuses the command. The wait always lasts 2.5 s, so it no longer depends on the other writer's clock.
- **Cost:** each restart waits 2.5 s. If the key stanza of the last segment is altered, the operator must delete that object.
- **Tests:** `TestRotationLeadsToABaseThatNeedsOnlyTheNewKey`.
