# N112: an import from etcd 3.4 panics

**Found by** a model tester of the second fixes to import, backup and undo. **State:** fixed.

- **How it showed:** the command ended at once with a nil pointer panic.
- **Cause:** the probe of F13 lists the alarms, and that release's list has no header.
- **Fix:** a read then supplies the header.
- **Cost:** none. etcd 3.5 and 3.6 were not available for a test.
- **Test:** `TestProbeNeedsNoHeaderInTheAlarmList` in `internal/tools/transfer`.
