# N665: a catalog recovery forgot the backups

**Found by** a model tester, by reading. **State:** fixed.

- **How it showed:** the plan's state had no continuous backup and no time of the last backup, so a command that had died with the coordinators raised no alert.
- **Cause:** `planner.initializeState` did not copy those fields.
- **Fix:** it copies them, if a replica of the catalog survives.
- **Cost:** none.
- **Test:** `TestPlanKeepsTheMonitoringOfBackups`.
