# Runs on separate machines

[docs/sizing.md](../docs/sizing.md) has the results. This file has the builds, the cost and the runs that it omits.

| Run | Build | Core-hours |
|---|---|---|
| Faults, first and second run (185 and 183 faults) | 49249ee, 642ac90 | 4 |
| 105 machines; then 1,005 processes on them | eceedac | 28 |
| 1,000 machines, of which 234 core-hours were the machines' start | eceedac; then with 8073575; then also with 443d6d8 | 640 |
| Reference load for 15 minutes; scale-out | 443d6d8 | 294 for this row and those below |
| The collapse in [scale-overload.md](scale-overload.md) | 1650d77 | |
| List, restart, storm, move and failure scenarios | Storage 1650d77, gateways 6321b2f; coordinators f9a9876 from the move on | |
| Headroom, fan-out, third fault run (160 faults) | f9a9876 | |

## Rehearsals

- 64 shards on 48 storage processes of one overloaded machine formed in 3 s and split in 3 s, with no violation.
- 1,005 processes on 105 machines formed in 4 s. Five machines lost power. One shard had two replicas on them, so it
  stalled until they returned, and that run's read-back was incomplete. The other shards were repaired.

## Two reports of violations, both caused by my scripts

- 33 phantom writes in one process. It had listed its baseline 0.4 s before the other processes finished loading, and
  saw 119,715 of 120,003 objects. All 33 were in that process, and the ten printed were at the load's last revisions.
  `run_load.py` now waits for all machines.
- Thousands of violations in one scale-out point (8 shards, 1,500 operations/s each). My timer wiped the cluster and loaded
  another dataset at the same addresses while that point still ran. The generator received keys of the other dataset,
  and its own writes made the next dataset refuse to start. That point was dropped, and the 16-shard points were run again.

## Wrong guesses

- *Victims at rotating positions of their shards will include leaders.* The first election rotates in the same way, and
  none of 49 was a leader. A second run killed 18 leaders.
- *One-core replicas give a clean scale-out curve.* They leave the SLO between 500 and 1,000 operations/s per shard, and
  the curve mostly shows the tunnel's cost per packet. Four-core machines would have said more about kshard.
- *A higher `move_bytes_per_second` speeds up a move under load.* It stayed near 17 MB/s, against 30 MB/s on the idle
  cluster at the default. I did not find out why. Several short runs had also left 20 minutes of history to copy; I lowered
  `max_history_age` to 90 s during the third move.

## Open

- The read tail on 23 machines (p99 of 60 to 89 ms) is well above the network's 26 ms, and has no identified cause.
- After a storm or a long stall, watches on the busiest types need many minutes at the default replay pace.
- At 50M objects and 100,000 writes/s, three watches fell up to 48 s behind even with the larger catch-up batches.
