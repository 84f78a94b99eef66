# The full-size runs after the tick, the resident cache and the new balancer

[earlier-figures.md](earlier-figures.md#separate-machines-1) has the later reference load, rolling restart, cold start and relist of 454165e, which followed [these fixes](restarts.md). They ran in that order on one cluster.
Below, the reference load, the killed machine, the rolling restart and the move ran on c928227, and the
one-machine load on b070da9. The zone cut, the backup and the other rows ran on builds of the hour before.

Each set of machines ran both builds, one after the other. Latencies are in ms.

| Set | Build | Read p50 / p99 | Write | Watcher | Slowest event | Cores in kshard; in all | Packets/s | Moved by the fill and the load |
|---|---|---|---|---|---|---|---|---|
| 1 | c928227 | 10 / **29** | 19 / 48 | 19 / 47 | 170 | 13.7; 20.9 | 34,000 | 0.4 GB |
| | v0.3.0 | 11 / **36** | 22 / **60** | 28 / **120** | 1,100 | 22.8; 34.8 | 81,000 | 11.2 GB |
| 2 | c928227 | 10 / **40** | 19 / **92** | 21 / **140** | 3,400 | 14.0; 21.8 | 35,000 | 3.4 GB |
| | v0.3.0 | 9 / 20 | 17 / **54** | 21 / **95** | 750 | 22.1; 33.5 | 91,000 | 9.2 GB |
| 3 | c928227 | 10 / **38** | 22 / **120** | 26 / **150** | 2,000 | 14.5; 23.2 | 33,000 | 2.2 GB |
| | v0.3.0 | 10 / 24 | 21 / **93** | 28 / **230** | 1,500 | 23.2; 35.7 | 86,000 | 9.2 GB |

## Why the SLO was missed

| Set | What happened |
|---|---|
| 1 | No move under load. Writes and watchers met the SLO, and reads missed it by 4 ms. |
| 2, 3 | The fill left about 6.9M keys on one triple of nodes and 5.1M on the other. The first ran low on its 24 GiB, and the balancer moved 2.7 and 1.3 GB. The 10 s in which the larger move ended had a write p99 of 1,200 and 650 ms. |

With a history of 90 s there was no such move, and set 1 met the whole SLO in one run. That is not a default setting, so it does not count as the target.
That run had a p99 of 24, 36 and 37 ms. The end of a large move stalled writes [by sweeping the cache](restarts.md).

In four of four runs that were examined, the gateway with the worst read p99 was the one whose host withheld the most CPU. The median gateway had 22 to 25 ms
there. A read waits for the tick, so it has less margin than in v0.3.0.

The leaderships of empty shards changed several times in a run, as the measured load of the other shards changed. That harms no request, but it is needless.

## The rolling restart

The first run stalled writes for 17 s. The script was at fault: several machines waited for the same safe status, and then stopped two replicas of one shard
together. Before that, the step had restarted nothing, because of a wrong flag. With the corrected script, the worst 10 s still had a write p99 of 7.1 s.
The long stalls followed restarts of storage nodes. [restarts.md](restarts.md) has their causes.

## Moves

Leases took 55 s for 2.4 GB, and events 92 s for 4.5 GB, history included.

## The simulation

On 1319e59, 3 of 102,460 mixed seeds failed, all by stalls of replicas on copied directories: 2360917 and 2501924, where one replica waits for a peer, and
2481162, where a shard has no leader after all directories were copied during a membership change. None was diagnosed further.

Two later fixes came from tests. A gateway without reads noticed only half of the stalls of a link that flapped every 2 s, so it now measures
continuously after its first. That changed the timing of a seed in which two followers ignored a distant leader in periods that did not overlap. Restarting the period
whenever the round trip doubled did not help. Restarting it when a peer campaigns did. Its cost, by reading: if the elections keep failing, the followers can
ignore their leader for 6 s in every 12.

On ec353d6, which has both fixes, 7 of 101,520 other seeds failed. None gave a wrong answer or lost a write. [Their causes](rare-seed-failures.md) were found later.

| Seeds | Last fault | Failure |
|---|---|---|
| 4180010, 4591774, 4610842 | Copies of all directories | The coordinators or a shard stay unavailable |
| 4150564 | Damaged log tail | A shard stays unavailable |
| 4150010 | Lost destination | The source does not finish the move |
| 4060590 | Lasting link faults | A write stalls for 10 s |
| 4600556 | Copied directory | **Two votes in one term.** A candidate crashed 2 ms after its requests, returned on an older copy, and voted for another replica. Its own candidacy had ended, so by reading, no second leader was possible. |

## Not measured

64 shards on separate machines ([one machine](collector-latency.md#sustained-runs) was measured later); 12M objects with TLS; a build without cgo at full size.

## One machine on b070da9

| 40,000 operations/s | Read p50 / p99 | Write | Watcher | Cores |
|---|---|---|---|---|
| Current | 4.0 / 6.8, 3.9 / 6.6, 3.9 / 6.6 | 6.3 / 11, 6.2 / 11, 6.2 / 11 | 6.4 / 12, 6.4 / 11, 6.4 / 11 | 3.1, 3.0, 3.0 |
| v0.3.0 | 2.9 / 6.2, 2.9 / 5.5, 2.9 / 5.6 | 6.4 / 11, 6.2 / 10, 6.3 / 10 | 7.3 / 14, 6.4 / 10, 6.5 / 11 | 4.7, 4.0, 4.2 |

| Measure | b070da9 | v0.3.0 | |
|---|---|---|---|
| One sequential client, reads/s | 2,237, 2,002, 2,336 | 2,157, 1,834, 2,046 | |
| Its writes/s | 622, 549, 709 | 628, 614, 669 | |
| Idle read p50 | 0.92, 0.91, 0.86 | 0.91, 0.95, 0.82 | |
| Idle write p50 | 2.46, 2.59, 2.41 | 2.34, 2.54, 2.29 | |

The manual has the same runs of bf30579. There, a sequential reader's median is 10% below v0.3.0's, and the median latencies at 100 operations/s are 20 and 15% above.
The ranges overlap, and the host withheld the most CPU during the slowest run, so three runs neither show a regression nor exclude one.
