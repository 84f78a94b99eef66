# D55: two zones that are rolled back within 3 s need `recover catalog`

**Found by** [a model tester](../protocol-review-11.md), in 3 of 3 runs on ed01f2aa. **State:** open, and outside the fault model.

- **How it showed:** with six coordinators, a second zone was rolled back within 2.6 s of the first. No write was missing and no read stale, but the cluster needed `recover catalog`.
- **Cause:** the first zone's replicas were not rebuilt yet, so the catalog had lost the disks of a majority.
- **Test:** `TestKnownIssueSecondRollbackBeforeARebuildLeavesNoLeader` is the expected failure, with one coordinator in each zone.
