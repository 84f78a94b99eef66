# F31: three stalled copies block all other repairs

**Found by** a model tester of operations. **State:** fixed.

- **How it showed:** a drain sent three replicas to a node that lost large packets. The repair of a dead node had not started 60 s later.
- **Cause:** every reconfiguration counted toward the limit, and only a destination without heartbeats was given up.
- **Fix:** the repair of a dead node waits only for others of its kind. Leaders report each replica's acknowledged snapshot bytes and index. A copy
  without progress for 30 s, or after a fourth restart, no longer counts. It is reversed or gets another spare, and its node is avoided for 10
  minutes.
- **Cost:** twice as many copies may run at once. Before format 5 there is no progress report, and the timeout grows by a second for each MiB of the
  shard.
- **Test:** `TestStalledCopiesGetAnotherDestination` in the controller.
