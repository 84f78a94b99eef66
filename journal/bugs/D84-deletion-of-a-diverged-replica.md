# D84: the deletion of a replica did not wait for the rename of its diverged database

**Found by** [a model's review](../rare-seed-failures.md). **State:** already fixed in v0.6.0.

`StopReplicaForDeletion` waits while the rebuild is in `RebuildPreserving`, and all three callers that delete a replica use it. `TestDeletionOfAReplicaKeepsItsDivergedDatabase` (raftgroup) covers it.
