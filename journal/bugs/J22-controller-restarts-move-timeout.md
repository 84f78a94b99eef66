# J22: each controller restarts the timeout of a move

**Found by** the project's earlier reviews and runs. **State:** fixed.

- **How it showed:** in 3 of 8,000 seeds, a move to a dead destination was still open after a minute of changes of the catalog's leader.
- **Cause:** the 10 s began with the first call of each controller.
- **Fix:** every node with a catalog replica probes the shards of the undecided moves, so a new controller knows how long they have been silent.
- **Cost:** one probe per second from each coordinator to both shards of a move.
- **Test:** `TestMoveToADeadDestinationIsAbortedDespiteChangesOfTheController`.
