# N104: a repeated plan takes the cluster above a later restore

**Found by** a model tester of the second fixes to recovery and disks. **State:** fixed.

- **How it showed:** inspect, plan and apply ran twice for one recovery. A later restore of a backup from before it then issued lower revisions.
- **Cause:** each plan jumped 2^40 above the previous one, although that had never run.
- **Fix:** a plan that all its disks have received, and that none has run, causes no jump. The first version also counted removed nodes, as the next tester found.
- **Cost:** none. A repetition after a partial `apply` still jumps, and counts as a recovery for `--min-revision`.
- **Test:** `TestPlanThatNoNodeHasRunCausesNoFurtherJump` in `internal/tools/recovery`.
