# F24: one compaction fills the disks of all replicas

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** with no fault, a shard of 680 MiB on disks of 1,250 MiB made all three nodes exit and fail every start.
- **Cause:** above a reference depth of 100, a compaction rewrites all values of its inputs before it deletes any.
- **Fix:** a compaction reserves its inputs' values at its start. If that would leave the disk low on space, it keeps the references, and Pebble
  returns space one blob file at a time. Each output file reserves too, and the compaction is abandoned if one does not fit. On small disks, the base
  level and the files are smaller.
  The compaction of a whole database proceeds in key ranges whose tables take a quarter of the free space.
- **Rejected:** failing a write in the middle of a file. By its source, Pebble then leaks the blob file. Refusing a compaction by the size of its
  inputs would block the one that follows a mass deletion.
- **Cost:** on a tight disk values stay scattered over many blob files, which slows lists from disk (not measured). The size of the values comes from
  an unexported field of Pebble, which the tests cover.
- **Test:** `TestCompactionRewritesValuesOnlyIfTheyFit`, `TestDeletedValuesReturnTheirSpaceWithoutARewriteOfAllValues` and
  `TestCompactionThatDoesNotFitIsAbandoned` in `storage/engine`.
- **On 100 GiB:** with one replica of 2,282 MiB and 2,217 MiB free, three Compact calls left at least 2,206 MiB free, sampled each second.
