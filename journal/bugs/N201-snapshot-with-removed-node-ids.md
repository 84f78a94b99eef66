# N201: a snapshot from a cluster of one node serves if later nodes reuse removed IDs

**Found by** a model tester of the promise record. **State:** fixed.

- **How it showed:** 52 stale reads and 52 lost puts, with the current cluster file. The script now counts none.
- **Cause:** the fix of N131 ignored the nodes of the file that the snapshot lists as removed or drained. Both may have joined again.
- **Fix:** they count unless the snapshot lists other storage nodes, which get the later marks.
- **Cost:** after a restart of its machine, the only node with a disk waits if its file still names such nodes and none of them answers.
- **Test:** `TestSoleNodeAwaitsTheRetiredNodesOfItsClusterFile` in `internal/server/node`, which fails without the fix.
