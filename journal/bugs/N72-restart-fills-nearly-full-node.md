# N72: restarts fill an almost full node

**Found by** a model tester of the fixes for disks. **State:** fixed.

- **How it showed:** on a disk of 500 MiB, a node that received no entries exited after restarts.
- **Cause:** a start releases the ballast. It was recreated only above the level at which entries resume, so entries took its space.
- **Fix:** it is recreated down to half of that level.
- **Cost:** none.
- **Test:** `TestBallastIsRecreatedWhereEntriesAreWithheld` in `internal/storage/diskspace`.
