# A retained `--accept-copied-disk` lifts the vote guard of a later fork

**Found by** a model tester of the witness protocol, by reading. **State:** fixed.

- **Cause:** the guard of J24 took the ID of the current start, which the flag had accepted. The next restart dropped it.
- **Fix:** the guard has an ID of its own.
- **Test:** `TestRetainedFlagDoesNotLiftALaterVoteGuard` in `internal/raftgroup` fails without the fix.
