# J10: a replica's deletion takes its diverged database

Found by the project's earlier reviews, by reading.

**How it showed.** A unit test reproduces it: a replica is found diverged and is deleted in the same moment. No `diverged-shard-*` directory is left.

**Cause.** The rebuild's task renames the database, and the deletion cancelled that task. A replica whose divergence was recorded, but which had not stopped yet, had no such task at all.

**Fix.** A deletion, also that after a recovery, first stops damaged replicas and waits for the rename. It costs that wait.

The second part, a crash between setting a fork aside and resetting its log, was already fixed in v0.4.0: one log write holds the reset and the names for the
rename. `TestForkedEntriesDoNotSurviveACrashDuringTheirPreservation` crashes at both points.

**Test.** `TestDeletionOfAReplicaKeepsItsDivergedDatabase`.
