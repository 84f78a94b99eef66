# N183: going back to the former cluster lowered the revisions

**Found by** [a model tester of recovery plans](../testers/recovery-plans.md), whose report names the script. **State:** fixed.

- **How it showed:** a watch from the recovered cluster got neither events nor an error.
- **Cause:** the documented way back, the deletion of the file `store/REPLACED`, raised no revision.
- **Fix:** that file is gone. A node writes the ID of the recovered cluster to its log before it halts, and only `recover catalog apply` removes it.
  A plan for such a disk starts two further jumps ahead, with a later cluster ID, so it needs neither the floor records nor the clock of the first plan.
- **Rejected:** expiring watches from far future revisions breaks etcd's semantics, and helps no informer behind a watch cache.
- **Cost:** the way back is a catalog recovery, also after a rehearsal that has reached the original nodes. A halt waits for one log write, at most 2 s.
  Former disks that have never met the recovered cluster still start (N1).
- **Test:** `TestPlanForReplacedDisksContinuesAboveTheReplacingCluster` (tools/recovery), which fails without the fix, and `TestRecoverCatalog` (test/operations). The script now runs that recovery if the nodes refuse to start.
