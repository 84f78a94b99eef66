# N517: a leader with a stalled disk stayed while its followers had penalties from earlier stalls

- **Found by:** a model tester of the core.
- **How it showed:** each follower's disk stalled three times and recovered. Then the leader's stalled, and the shard took no write for 50 s.
- **Cause:** the controller gives a stalled node and a recovered one with a penalty the same cost, and moves nothing at equal cost.
- **Fix and cost:** those of [N514](N514-stalled-shard-hides-stalled-leader.md).
- **Wrong guess:** the first version of that fix also excluded followers with a penalty, so that equally slow disks would not pass a leadership around. It now requires 4.5 s without a reported stall instead.
- **Tests:** `TestLeaderWithAStalledDiskTransfersToRecoveredFollowers`, and `TestSimilarlySlowDisksCauseNoTransfer` for the opposite case (raftgroup). Script: `promise-record/recovered-followers-keep-stalled-leader.py`.
