# N153: an undo refused an object at the size limit

**Found by** a model tester of upgrades and backups.

- **How it showed:** `restore --namespace` failed with `request is too large` at the largest object that a creation can store, and omitted all later ones.
- **Cause:** F10's condition holds a revision where a creation has zero, so its request is a few bytes longer. That of `--overwrite` can be longer than the original too.
- **Fix:** in format 5, both use the compare of the last change, and a gateway then counts only the key and the value toward its limit.
- **Cost:** none.
- **Test:** `TestUndoRestoresObjectsAtTheSizeLimit`.
