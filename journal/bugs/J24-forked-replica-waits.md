# J24: a forked replica waits forever for the third one

Found by the project's earlier reviews, by reading.

**How it showed.** A unit test reproduces it. C elects the rolled-back B and stops before any commit. A finds the fork and is never rebuilt, so the group has no majority.

**Cause.** A had acknowledged entries before the fork, so it accepted only a copy with an applied entry of the new term. B could commit none without A.

**Fix.** A also accepts any copy from a source whose log has the new term. The same log write makes it suspect, with a guard that votes only for such logs until it has caught up.
After a restart before that, it waits for all voters, like any suspect replica. Format 3 cannot store that state, and keeps the old rule.

**Test.** `TestForkedReplicaIsRebuiltFromALeaderWithoutACommit`, which also checks that A and the stale C elect no leader.
