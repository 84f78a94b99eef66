# E7: a running backup kept encrypting with the former key

**Found by** a model tester. **State:** fixed.

- **How it showed:** after the documented rotation and the later removal of the former key, nothing could be restored.
- **Cause:** the file was read once.
- **Fix:** each object uses the current content of the file, or the last valid one. The read-back uses only the first key, so a rotation leads to a base that needs no other, also if it happened while the command was stopped.
- **Cost:** one read of the file for each object, and one base for each rotation.
- **Tests:** `TestRotationLeadsToABaseThatNeedsOnlyTheNewKey`, `TestCurrentKeyIsTheLastValidContentOfTheFile`.
