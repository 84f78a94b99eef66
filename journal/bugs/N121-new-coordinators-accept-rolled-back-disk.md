# N121: the coordinators of a recovery accept a disk that its plan knows to be rolled back

**Found by** a model tester of the third fixes to watches and recovery. **State:** fixed.

- **How it showed:** the two nodes with the evidence started last. The rolled-back replica and a lagging one elected a leader without an acknowledged write. v0.4.0 has it too.
- **Cause:** coordinators on new disks have no marks.
- **Fix:** applying the plan stores a mark of each such disk on all nodes.
- **Cost:** none.
- **Test:** `TestNewCoordinatorRefusesARolledBackDisk` in `internal/tools/recovery`.
