# N131: a snapshot from a cluster of one node passed the disk check

- **Found by:** a model tester of the promise record.
- **State:** fixed, except with the former cluster file (D5), for which no fix is possible.
- **How it showed:** The node served overwritten values, and its acknowledged puts were lost.
- **Cause:** The snapshot's catalog lists no witness, and the cluster file was ignored.
- **Fix:** Without a boot record, a sole coordinator also needs one of the nodes that only its cluster file names. A snapshot with several coordinators already needs another node.
- **Notes:** Open: with the former cluster file, the node has exactly the inputs of a healthy cluster of one node, which must serve. It exits when it is refused, and its quarantine is kept.
- **Cost:** After a restart of its machine, a sole coordinator waits if its file names unknown nodes and none of them runs.
- **Test:** `TestSnapshotFromBeforeGrowthAwaitsAConfiguredNode`; `TestSnapshotWithItsFormerClusterFilePassesTheDiskCheck` is expected to fail (raftgroup).
