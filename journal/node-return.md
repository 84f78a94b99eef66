# The return of a storage node

## Problem

After a killed or paused storage node returned, the SLO was missed for 3 to 4 s. The target is the SLO in every second after the failover.

## Where the time went

`scripts/measure_load.py kill pause` at the reference load on an otherwise idle 32-core VM, with each process's CPU time and each replica's lag logged.
The node is absent for 10 s. The servers take 11.7 of their 16 CPUs, and p99 leaves the SLO from about 12.5.

The suspicion was that the node gets reads and leaderships too early. With the first change below it got neither, and the SLO was still missed. The cause was its own work:

| Work | Measured |
|---|---|
| The leaders send 10 s of entries | In 2.3 s, which is five times the write rate, from the loops of the busiest leaders |
| After a kill, four jobs load the cache | 2.7 s |
| It applies its unflushed log and the new entries: 5,900 entries of pods | 750 a second while the cache is cold, and 2,700 afterwards |
| Together | 4.2 cores for 3 s after a kill, and 2.4 for 1 s after a pause |

**Limit.** That is about 13 core-seconds after a kill, and one core is spare. No schedule within the SLO takes much less than 13 s, so the node must return more slowly.

## Changes

| Change | Reason |
|---|---|
| A node that is catching up reports itself as cold. Scans and feeds avoid it too, and its latency counts 25 ms more. | It is idle and answers probes first, so the warm replicas counted as slow, which outweighs cold. |
| A busy leader that commits without a follower sends it twice the committed bytes, plus 2.5 MiB/s that grow by as much in each 4 s | The catch-up takes less time than the absence did. |
| If other processes use half of its CPUs, a follower loads with one job, applies nothing until it is warm, and then applies at four times the write rate | Cold applies cost four times as much. On a machine of its own, nothing is slowed. |
| A replica with a backlog campaigns last, and is the last choice of a transfer | Its log is as long as the others' for seconds before it can serve. |

One run each. Cells are the p99 of reads and writes in ms. The pacing of sends and that of applies were not timed separately; a pause shows mostly the former.

| | The first change | All changes |
|---|---|---|
| Kill: worst second of the return | 68, 98 | 18, 36 |
| Kill: seconds of the return outside the SLO | 4 | 0 |
| Kill: current after, s; most cores of the node | 5; 4.3 | 12; 2.1 |
| Pause: worst second of the return | 43, 95 | 18, 32 |
| Pause: seconds of the return outside the SLO | 4 | 0 |
| Pause: current after, s; most cores of the node | 2.5; 2.4 | 7; 1.6 |

The host withheld 0.8 cores in the first run of the pause, whose usual second was 19 and 33. The first change has only a simulated test, in which reads went to the lagging node without it.

**The cost** is a longer time with a lagging replica, and so a longer rolling restart under load. If a second replica fails meanwhile, commits wait for the rest of the
catch-up, which is at full speed within 200 ms.

## Feeds on a silent follower

A gateway found a node silent only by an unanswered call, and a follower gets none. Its feeds then waited for their timeout of 1.5 s. A node whose heartbeats are 100 ms late now gets a ping.

Simulated, with 12 storage nodes, 3,000 watches, a silent zone and three seeds: the watchers' p99 in the second after that of the fault fell from 266, 945 and 512 ms to 13.
A first version pinged a node when a dense run of its updates ended. It changed nothing, because busy feeds move to the leader.

## Options not built

- A low scheduling priority. An unprivileged process cannot raise it again, and an idle CPU shares its core with a busy one.
- A rate that follows the latency of commits, as for moves. It reacts only after requests were late, and one late interval breaks the p99 of its second.

## Open

- Both runs of the kill had a read p99 of 40 to 48 ms in second 38, which is 15 s after the return. The node was current by then, and no leadership moved. The cause is unknown.
- Both runs of the pause missed the SLO 2 s after the fault. They precede the change to feeds, but the paused node was a leader. The longest write took 317 and 474 ms.
- The return of a zone of 1,001 nodes on saturated machines was not measured again.
