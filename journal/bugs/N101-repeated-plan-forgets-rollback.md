# N101: a repeated catalog recovery forgets a rollback

**Found by** a model tester of the second fixes to recovery and disks. **State:** fixed.

- **How it showed:** inspect, plan and apply ran twice. The rolled-back replica and a lagging one then elected a leader without an acknowledged write.
- **Cause:** the fix of N51 deleted the only evidence of the rollback.
- **Fix:** each disk stores the rollbacks that the plan has accepted, and reports them to the next plan.
- **Cost:** none.
- **Test:** `TestRepeatedPlanStillKnowsOfARollback` in `internal/tools/recovery`.
