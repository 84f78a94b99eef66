# N485: an import into nodes of v0.4.0 let keys expire before their leases

**Found by** [a model tester](../testers/import-fixes.md) of imports. **State:** fixed.

- **How it showed:** after a restart of etcd, the import succeeded, and a key expired 17 s before its lease (`old-leader-hides-early-deadline.py`).
- **Cause:** a leader of v0.4.0 proposes no clock entry during an ingest, so it reports a TTL as of its last entry. The deadline looked later than it was.
- **Fix:** an import that starts before format version 5 remembers the first expiry that it stored for each lease. If the lease now ends over 1 s later, its keys count as early until they are corrected.
- **Rejected:** advancing the clocks by a repeated `Begin`. They would fall behind again during a long comparison.
- **Cost:** one map entry for each lease. On nodes of v0.4.0, an election in etcd now delays the cut-over as on upgraded nodes, so the import must be repeated. The script accepts that delay.
- **Test:** `TestImportIntoPreviousReleaseAcceptsNoEarlyDeadline` (test/upgrade), which also repeats the import.
