# N221: a repeated plan missed the restore of an older backup

**Found by** a model tester of the operator's procedures. **State:** fixed.

- **How it showed:** the plan of a restored cluster was kept after its source had been restored again, and revisions went backward.
- **Cause:** the check of N181 read only the records that name the cluster, while the floor follows their links.
- **Fix:** both use the same records.
- **Cost:** none.
- **Test:** `TestPlanIsSupersededByEachRelatedRestore` (tools/floorlog), which fails without the fix.
