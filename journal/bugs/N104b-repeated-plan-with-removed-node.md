# N104b: a repeated plan jumps if a lost node has left the cluster file

**Found by** [a model tester of the fixes to watches and recovery](../testers/watch-and-recovery-fixes.md), as find 4. **State:** fixed.

- **How it showed:** after two plans for one recovery, a restore issued lower revisions.
- **Cause:** the first fix of [N104](N104-repeated-plan-exceeds-restore-floor.md) also expected the previous plan on the disks of removed nodes.
- **Fix:** only nodes with a disk count.
- **Cost:** none.
- **Test:** `TestPlanThatNoNodeHasRunCausesNoFurtherJump` in `internal/tools/recovery`.
