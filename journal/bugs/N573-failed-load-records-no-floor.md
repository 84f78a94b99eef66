# N573: a failed load into etcd records no floor

**Found by** a model tester of the fix of N551, of which it is partly a regression. **State:** fixed by [the clock rule](../revision-floors.md), which also replaced the tests below.

- **How it showed:** a client wrote during the load, against the procedure, so the verification failed. A restore of that backup then continued below the client's revision, and a repeated load reused it (`floor-fixes/failed-load-records-no-floor.py`).
- **Cause:** `LoadFile` appends its record after the verification.
- **No fix was built.** An earlier record would refuse the documented repetition from step 3, which uses the same `--bump-revision`.
- **Test:** `TestKnownIssueFailedLoadRecordsNoFloor` (tools/transfer) is expected to fail.
