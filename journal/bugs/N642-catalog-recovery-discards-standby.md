# N642: a standby cannot be promoted after a recovery of its catalog

**Found by** a model tester, at d7491697. **State:** fixed from format 7.

- **How it showed** (`catalog-recovery-discards-standby.py`): a standby has 100 keys, and the source and the location are lost. Two of the standby's three
  coordinators lose their disks, and no replica is lost. The plan of `recover catalog` says `Shard 1 continues with all its writes`, and has no `LOST` line.
  `restore --promote` then fails with `the cluster is no standby`, and `backup` is refused. Only `--abort` remains, which deletes the last copy.
  With one coordinator's disk lost, the promotion succeeds. If the location still exists, `--follow` loads the cluster again.
- **Promise:** a catalog recovery loses no object of a shard that has a majority left. A standby can be promoted without the bucket.
- **Cause:** `planner.initializeState` and `keepUnfinishedIngest` keep `IsIngesting`, but not `State.Standby`, although the surviving coordinator has it.
  That copy may be stale, so its `Limit` is not necessarily final.
- **Related:** if a standby's shard loses its majority, `recover shard` prints a plan, and then refuses its confirmation with `repeat it on a new cluster`.
- **Fix:** if every shard has its majority, the plan keeps the record at the last state that is known to be complete: that of the record, or a later one through which a shard has discarded.
  Its limit is the recovery's floor, so a promotion reverts whatever follows that state, and a command with the location loads the cluster again. Otherwise the plan has a `LOST` line.
- **Cost:** a stale record gives up the standby's later segments, at most those since its last discard of history. Without any surviving catalog, or after a shard has lost its majority, the standby still needs the location.
- **Test:** `TestStandbyKeepsItsLastStateThatIsKnownToBeComplete` (tools/recovery).
