# N233: a new coordinator cannot fetch the marks once its predecessor has left

**Found by** a model tester of the storage witnesses, by reading. **State:** fixed.

- **How it showed:** only in a test. With another coordinator down and 3 s of lost queries, the new one never counted as a witness.
- **Cause:** `DropReplica` directly followed `SetWitnesses`.
- **Fix:** heartbeats report `LacksMarks`. While a leaving coordinator is live, the controller waits up to 10 s for the live witnesses.
- **Cost:** the replacement of a live coordinator waits for one more heartbeat.
- **Test:** `TestPredecessorStaysUntilItsSuccessorHasTheMarks` in `internal/coordinator/controller`, which fails without the fix.
