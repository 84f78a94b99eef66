# N293: the catalog's plan founded a successor on the disks that it refused

**Found by** a model tester of the fixes to successors, fills and range deletes. **State:** fixed.

- **How it showed:** two founders set their rolled-back disks aside, so the successor never had a leader.
- **Cause:** the plan took any storage node, and since the fix of N102 preferred those of all survivors.
- **Fix:** it takes a node with a refused disk only if too few others exist. If those would leave no majority, it fails and says which data directory to move aside.
- **Cost:** in that last case, the operator inspects an empty directory and plans again.
- **Test:** `TestSuccessorHasAMajorityWithoutRefusedDisks`, which fails without the fix. `successor-on-refused-disks.py` passes.
