# N931: a lagging follower omits segments that were written again

**Found by** a model tester of the operator's procedures. **State:** fixed.

- **How it showed** (`lagging-follower-skips-rewritten-segments.py`): one follower is paused while another advances the standby. The location loses its last segments, and the restarted backup uses their numbers again.
  After the first follower has resumed, `LOCATION --promote` exits with status 0, but lacks 10 of 10 later keys, in 3 of 3 runs.
- **Cause:** `storeBatch` took every segment with a number through that of `Stored` for stored. The catalog also replaced a position by one with the same number and another revision.
- **Fix:** a command passes such a segment only if its revision agrees with `Stored`, and otherwise skips from `Stored` to a later state. From format 7, the catalog refuses a limit that cannot be in one log with its own.
- **Cost:** none measured.
- **Tests:** `TestLaggingFollowerOmitsNoSegmentThatWasWrittenAgain` (test/backup), `TestStandbyAcceptsNoPositionOfAnotherLog` (catalogstate).
