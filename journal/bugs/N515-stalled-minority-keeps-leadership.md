# N515: two stalled disks of five replicas delayed the leader's replacement

- **Found by:** a model tester of the core.
- **How it showed:** the disks of the leader and one follower stalled, and the shard took no write for 7 to 19 s.
- **Cause:** once all clients wait, the healthy followers write nothing and report no disk latency. The controller's median is then the other stalled disk.
- **Fix and cost:** those of [N514](N514-stalled-shard-hides-stalled-leader.md). The script's gap is 4.7 s.
- **Test:** `TestStalledLeaderIsReplacedBesideAStalledFollower` (controller). Script: `promise-record/stalled-minority-keeps-leadership.py`.
