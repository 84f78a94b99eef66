# D62: after a catalog recovery, a shard waits for the node with its longest log

**Found by** a model, as the cost of the fix of [N105](N105-plan-keeps-unwitnessed-rollback.md). **State:** no fix is possible.

- **Why:** the wait occurs only if a voter with a shorter log has no boot record, and the coordinators that witnessed its disk are lost. Two histories then leave the same bytes on all disks.
  In one, the last entry reached only the longest log. In the other, that voter acknowledged it and was rolled back. An election without that log would lose an acknowledged write in the second.
- **Way out:** status names the node and `kshard recover shard`. The plan has just inspected that node's disk, so starting it is enough.
- **Test:** `TestMajorityElectsALeaderWithoutTheLongestLogAfterACatalogRecovery` is the expected failure.
