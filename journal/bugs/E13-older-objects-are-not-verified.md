# E13: nothing noticed lost objects before the last base

**Found by** a model tester. **State:** fixed.

- **How it showed:** a base and a segment within `--retention` were deleted. The periodic check was silent, and `--verify-only` exited 0.
- **Cause:** both looked only at the last base and what follows it.
- **Fix:** each segment states the retention and the time since which a base must exist, which tells a lost base from a pruned one. The writer checks the names of the whole period, and `--verify-only` reads all of it.
- **Cost:** `--verify-only` without a target downloads the whole period, and fails until the damage has left it. Two header fields, which v0.6.0 ignores.
- **Rejected:** an object that records each prune, because a full location could not be pruned.
- **Tests:** `TestVerificationFindsDamageBeforeTheLastBase`, `TestVerificationAcceptsPrunesAndGaps`, `TestWriterReportsALostBaseOfTheRetention`.
