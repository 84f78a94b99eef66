# N52: a watch from `--min-revision` survives a catalog recovery

**Found by** a model tester of the fixes to the operator's commands. **State:** fixed.

- **How it showed:** a watch from the last revision that clients saw continued on the old data, and a list at that revision returned it.
- **Cause:** the flag's value itself became the compaction revision.
- **Fix:** the value counts as a last known revision, so the cluster continues at least one jump above it.
- **Cost:** none.
- **Test:** `TestMinRevisionRaisesTheBaseWithinItsLimit` in `internal/tools/recovery`.
