# F25: a half-full node cannot return from a stop

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** a node at 49% of 1,000 MiB was stopped during 180 MiB of writes. Its snapshot then filled the disk: 40 exits in 40 s.
- **Cause:** the old database is deleted only after the snapshot is complete, and nothing tested whether both fit.
- **Fix:** the fetcher asks for the size and reserves it, or waits with the alarm `no_space`. It also abandons a copy that reaches its floor, which
  covers format 4. If the snapshot fits only in the old database's space, and a quorum of other voters confirms that it has applied the same entries,
  the replica deletes its database and is rebuilt. It keeps its log and votes. In the reproduction the node now catches up.
- **What failed:** a late offer of a snapshot raised the alarm again just after a rebuild, which could have discarded the new database. A replica must
  now apply nothing during the whole check.
- **Cost:** one more round trip for each snapshot, and fields of format 5. During such a rebuild the replica does not vote, and `recover shard` cannot
  use it.
- **Limits:** a damaged or diverged database and a quarantine are never deleted first. Their successors wait for space.
- **Test:** `TestSnapshotWaitsUntilItFits` and `TestOutdatedDatabaseIsDeletedOnlyOnceAQuorumHasItsEntries` in `raftgroup`.
- **On 100 GiB:** a node with a shard of 600 MiB and 1,150 MiB free deleted its database, and caught up with one snapshot of 10 s.
