# N516: a leader with a stalled disk stayed while both followers were draining

- **Found by:** a model tester of the core.
- **How it showed:** two drains waited for spare nodes when the third node's disk stalled. The shard took no write for 50 s.
- **Cause:** the controller selects no draining successor, whatever the leader's state.
- **Fix and cost:** those of [N514](N514-stalled-shard-hides-stalled-leader.md). The script's gap is 4.7 s.
- **Test:** `TestStalledLeaderIsReplacedByADrainingFollower` (controller). Script: `promise-record/draining-followers-keep-stalled-leader.py`.
