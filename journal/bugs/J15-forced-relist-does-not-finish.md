# J15: the forced relist of 3,000 watches had not finished at full size

**Found by** the project's earlier runs on separate machines. **State:** refuted with 12M small objects on one machine. Objects of 3 KB on limited links were not run again.

- **How it showed:** with 12M objects, three watches were still relisting 15 s after the load had ended. In other runs, lists expired and began again.
- **Cause:** the runs' settings, by their records. Those whose lists expired had [a shortened retention](../relist-storm.md#problem), which the lists of all pods outlasted. The last
  one ended after 125 s, but its links [needed at least 155 s](../relist-storm.md#roofline).
- **Fix:** none in the store. [With the default retention](../earlier-figures.md#expired-watches), the unchanged build finished in 212 s, and no list expired.
  A node that is low on space keeps only 5 minutes of history, which a storm of large objects can outlast.
- **Test:** `TestExpiredWatchesRelist` in `test/lists`. It takes about 10 s in CI, with 24,000 objects and no retention. The earlier scenario only told its
  watches to relist. This one writes to the range of each, and waits until the store has compacted that change.
- **A failed run:** the first one also applied the load during the 30 minutes of waiting. It used 8 MB of disk a second, and was stopped before disk pressure would have shortened the retention.
