# N813: with over 32 busy leaders, each write allocates a slab of history

**Found by** a model's review of the code. **State:** fixed.

- **How it showed:** a storage node of 256 MiB with 64 leaders and a full cache used 314 and 332 µs of CPU for each write. It now uses 186 and 204 (two rounds of one run each).
  Its memory stayed within the limit, at 200 MiB before and 204 after.
- **Cause:** the histories of a full cache have 32 slabs if it is at most 128 MiB. With more leaders, each write dropped another leader's open slab.
- **Fix:** the slabs of histories shrink with their number, so that each history has two.
- **Cost:** above 16 leaders, such a cache allocates those slabs under the history's mutex instead of taking spare ones.
- **Test:** `TestManyHistoriesOfAFullCacheAllocateLittleMoreThanTheirChanges` in `internal/storage/mvcc/versioncache`.
