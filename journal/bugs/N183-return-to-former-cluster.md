# N183: going back to the former cluster lowers the revisions

**Found by** [a model tester of recovery plans](../testers/recovery-plans.md), whose report names the script. **State:** open.

- **How it shows:** a watch from the recovered cluster gets neither events nor an error.
- **Cause:** deleting `store/REPLACED` raises no revision. The procedure now names a recovery with `--min-revision` for this case.
- **Fix:** none tried yet.
- **Test:** only the script.
