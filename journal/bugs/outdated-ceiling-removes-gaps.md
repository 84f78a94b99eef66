# A restart of all coordinators sometimes made a later import expire etcd's history

**Found by** CI, where `TestImportKeepsHistoryAtRevisionsThatASecondRestartSkipped` failed. **State:** fixed.

- **How it showed:** the import reported "the empty cluster has issued revisions up to 6291457", and the watch expired. That happened in 3 of 35 runs on tmpfs, and in none of 30 on a disk.
  CI's output was lost, so it is an inference that CI had this case.
- **Cause:** a sequencer member restarts at the ceiling, and its start raises the ceiling. A client can pass the new counter to another member whose view lacks that start.
  That member found itself at its ceiling and requested a raise. The raise left the ceiling unchanged, but removed the first gap and all restart gaps, on which the fix of J13 relies.
- **Wrong guess:** that elections change the number of member starts. The two failed runs that were inspected had exactly six.
- **Fix:** while the gap exists, a member at its ceiling first updates its view with a command that changes nothing. It raises the ceiling only if that was current. No format changes.
- **Cost:** one more catalog commit if such a raise is needed after all. That raise removes the gap, so it does not recur.
- **Tests:** `TestOnlyARaiseAtTheCurrentCeilingRemovesTheGaps` and one of the ten seeds of `TestRestartsOfAnUnusedClusterKeepAllGaps` fail without the fix.
  The import's test is unchanged, and passed 150 of 150 runs on tmpfs.
