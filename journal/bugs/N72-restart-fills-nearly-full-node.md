# N72: restarts fill an almost full node

**Found by** a model tester of the fixes for disks. **State:** fixed.

- **How it showed:** on a disk of 500 MiB, a node that received no entries exited after a restart, and soon could not start.
- **Cause:** a start releases the ballast. The leaders took that for free space, and sent their whole backlog.
- **Fix:** while a quorum has space, a backlog that does not fit is also withheld from a replica whose free space may be its ballast. Recreating the ballast earlier was tried first, and left the replay too little space.
- **Cost:** none measured.
- **Test:** `TestBacklogDoesNotTakeTheSpaceOfAReleasedBallast` in `internal/raftgroup`.
