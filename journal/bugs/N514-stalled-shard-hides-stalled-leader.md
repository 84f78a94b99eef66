# N514: a leader with a stalled disk kept its shard if another shard's disks stalled too

- **Found by:** a model tester of the core.
- **How it showed:** the disks of one shard's three nodes stalled. One of them led another shard with two healthy followers, which took no write for 52 s.
- **Cause:** only the controller replaced such a leader, and it compares a node with the median of the peers of all its groups.
- **Fix:** a leader whose write is 4.5 s old transfers by itself, if followers that reported no stall in that time are a quorum without it. The script's gap is 4.7 s. This also fixes N515 to N517.
- **Not chosen:** a comparison per group in the controller. It would not cover N516 or N517, and would also take the leadership of the shard that cannot elect another leader.
- **Cost:** the controller counts such a transfer as a failure of the node, and only the balancer returns the leadership. The comparison is unchanged, so status names no slow disk here, and a leader whose writes end within 4.5 s stays.
- **Tests:** `TestStalledLeaderIsReplacedBesideAStalledShard` (controller), `TestLeaderWithAStalledDiskTransfersOnlyToAHealthyQuorum` (raftgroup). [N563](N563-slow-shard-hides-slow-leader.md) has the remainder. Script: `promise-record/stalled-shard-hides-stalled-leader.py`.
