# F58: in format 3, a stop by SIGTERM counts as a failure

**Found by** a model tester of operations. **State:** fixed.

- **How it showed:** after three planned restarts of 7 s, a node lost all its replicas as if it were in a crash loop.
- **Cause:** the announcement of a stop is a catalog command of format 4.
- **Fix:** while format 3 is active, only an absence above `dead_node_timeout` is a failure.
- **Rejected:** a second announcement without a log entry. It would serve only a format that a cluster leaves ten minutes after its upgrade.
- **Cost:** in format 3, a node in a crash loop keeps its replicas, as in v0.3.0. It still loses its leaderships.
- **Test:** `TestRestartsAreNoFailuresWhileStopsCannotBeAnnounced` in `internal/coordinator/controller`.
