# N56: a gateway with an old catalog expires a current watch

**Found by** a model tester of the fixes to the operator's commands. **State:** fixed.

- **How it showed:** in a restored cluster in format 4, a gateway was paused while the coordinators restarted. It then expired 8 of 10 new watches.
- **Cause:** the fix of F17 expires revisions more than 2^28 above the known ceiling, which is one restart in format 4.
- **Fix:** the margin is 2^36.
- **Cost:** a revision of another restore within that margin is no longer recognized without `--min-revision`.
- **Test:** `TestRevisionOfAnotherRestoreCountsAsReplaced` in `internal/base/cluster`.
