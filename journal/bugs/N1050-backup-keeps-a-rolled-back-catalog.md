# N1050: a running backup keeps the catalog from before a rollback

**Found by** [the independent promise check](../promise-check-final.md). **State:** fixed.

- **How it showed:** all disks of a cluster were rolled back while its continuous backup kept running. On an idle cluster, the backup then took 11 bases in 20 s, in four of four runs.
  Its segments also named an index that the source no longer had. No object was wrong.
- **Cause:** a gateway sends the catalog only if its version exceeds the one that the backup has. Since the fix of [N1011](N1011-rollback-below-a-base.md), the backup also read at that catalog's compaction revision, which lay in the future.
- **Fix:** each new chain reads the catalog whatever its version.
- **Test:** `TestNewChainReadsTheRolledBackCatalog`.
