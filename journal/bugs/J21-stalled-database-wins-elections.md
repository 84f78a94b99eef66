# J21: a replica with a stalled database wins elections

**Found by** a model tester of the documented limits. **State:** fixed.

- **How it showed:** with one node's databases frozen and its log working, a pause of the leader cost the shard 50 s of writes.
- **Cause:** a replica campaigned unless its log was stalled. The winner sent heartbeats, but never applied its term's first entry, so it never served,
  and the controller saw no leader to move.
- **Fix:** a replica whose apply has lasted over 2 s does not campaign. A winner in that state transfers its leadership by itself.
- **Cost:** none.
- **Tests:** `TestReplicaThatCannotApplyWinsNoElection` and `TestWinnerThatCannotApplyPassesItsLeadershipOn` in `internal/raftgroup`.
