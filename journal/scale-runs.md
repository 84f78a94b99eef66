# Runs on separate machines

[earlier-figures.md](earlier-figures.md#separate-machines) has the results. This file has the builds, the cost and the runs that it omits.

| Run | Build | Core-hours |
|---|---|---|
| Faults, first and second run (185 and 183 faults) | 49249ee, 642ac90 | 4 |
| 105 machines; then 1,005 processes on them | eceedac | 28 |
| 1,000 machines, of which 234 core-hours were the machines' start | eceedac; then with 8073575; then also with 443d6d8 | 640 |
| Reference load for 15 minutes; scale-out | 443d6d8 | 294 for this row and those below |
| The collapse in [scale-overload.md](scale-overload.md) | 1650d77 | |
| List, restart, storm, move and failure scenarios | Storage 1650d77, gateways 6321b2f; coordinators f9a9876 from the move on | |
| Headroom, fan-out, third fault run (160 faults) | f9a9876 | |
| Final runs, below | 125610f, 34e1359 | 373 |
| Storm 4 | 518bfca | 34 |
| Runs after the congestion fixes, below | 5494787 to 2c76a19 | 85 |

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

## Final runs

These are all of them, in order for each cluster. From the restart scenario on, both clusters ran at the same time on
separate machines. They may have shared hosts.

| Reference cluster | Build | Outcome |
|---|---|---|
| Peak for 15 minutes; restart; list | 125610f | In the manual. The pods were on 10 shards rather than 8. |
| Storm 1: pages of 500, 8 minutes, retention of 6 to 7 minutes | 125610f | That history left under 8 GiB free, so compaction took effect early: 13 relists failed and 3 watches expired. The slowest successful relist took 186 s. Incomplete, with no violation. Read p99 150 ms. |
| Coordinator killed | 125610f | In the manual |
| Restart of all nodes for the upgrade, then the move | 34e1359 | The cold start overlapped the first 23 s of the moves. The manual lists the two separately. |
| Shard outage; storm 2; silent loss | 34e1359 | In the manual. Storm 2 had 5 to 6 minutes of history, and events and leases on one shard. I lowered the retention about 65 s after its load ended, while the last watches were still replaying; none expired. |
| Storm 3: pages of 5,000, 400 s, 5 minutes of history, one storage machine fewer | 34e1359 | Worse. The last repair was still running, and two storage machines lost 2.4 and 1.6 cores. Three relists of pods failed after 308 s, and watches on events stayed 210 s behind. Incomplete. Read p99 210 ms. |

| Large cluster | Build | Outcome |
|---|---|---|
| Scale-out, 30 points | 125610f | In the manual. At 30,000 per shard, read p99 was 15, 0.9, 14, 17 and 16 s for 2 to 32 shards. |
| Four times the rates, straight after the bulk load, 22 gateways | 34e1359 | Read p99 1.2 s, write p99 7.8 s, 9,655 failed writes. One generator started 112 s late, and its machine was dropped from the later runs. Incomplete. |
| Four times again, with 15 minutes of history; twice; fan-out | 34e1359 | In the manual |
| 1,000 processes | 34e1359 | Failed; see below |

Storms 1 to 3 ended before the last watches had caught up. Storm 2 had no error: its slowest relist took 302 s, and three watches were up
to 110 s behind after 9 minutes. Storm 4 ran for 13 minutes on a new cluster of nine storage machines, directly after the bulk load, with
`min_retention` at 7 minutes and `max_history_age` at 30. Its check was complete, with no violation in 204M records. However, 36,641 reads and
20,193 writes failed, all through two gateways. The longest read grew from under 1 s to 21 s between about 160 and 210 s into the run,
and was normal again by 270 s. No node logged an election. I took no profile; a saturated tunnel or loop on the gateways that
relisted the pods would fit.

### Twelve reports of false expiry, caused by my settings

`P3-false-expiry` assumes that only Compact calls discard history. I had also set `max_history_age`.

- Nine in the first headroom run, with 3 minutes. Exactly the nine generators whose slowest event was over 180 s old (182 to
  210 s) had one expiry each.
- Three in storm 3, with 5 minutes. All were pages of lists that had run for 308 s.

### 1,000 processes

915 storage nodes shared 44 machines, 80 gateways shared 8, and there were 5 coordinators. The script asked for 900 ranges,
which `kshard split` refuses, so I split into 300 by hand. The first gateway machine then ran 25 s of load and the others 40 s.

| Machine, during the load | Messages/s | Retransmissions/s | Cores stolen | Log lines in about 3 minutes |
|---|---|---|---|---|
| First gateway machine | 58,000 | 2,300 | 3.0, then 4.3 | 16,859 silent peers |
| Second gateway machine | 15,000 | 17 | 0.7 | None |
| Five storage machines, each | 6,400 to 7,200 | 620 to 860 | Up to 0.2 | 3,300 to 3,800 silent peers; 355 to 435 leadership changes |
| Coordinators, each | 6,200 to 8,500 | Up to 4 | Up to 0.6 | 8 to 11 silent peers |

The first machine's generators were slow in their initial lists already, and one failed there. They had 13,000 requests
in flight each, and their read-back stalled. I guess that this machine passed the tunnel's packet limit and that retries
and reconnects kept it there. That does not explain the leadership changes. The machines were shut down before the results could be
collected or an older build compared on those machines.

I then compared the builds on one 32-core machine, once each: 900 storage nodes, 300 shards, 5 coordinators, one gateway, and 7,000
operations/s for 20 s at a load average of 200 to 300. Neither had an error, a violation or a change of leader in that window. This
checks the relays, but does not reproduce the failure, which had 80 gateways.

| Build | Creation of 60,000 objects | Read p50, p99 in ms | Write p99 | Silent peers |
|---|---|---|---|---|
| 83e7f11 | 36 s | 204, 898 | 1,208 | 203 |
| 518bfca | Stopped by my timeout of 40 s | 86, 721 | 1,053 | 70 |

### Wrong guesses in the final runs

- *A longer retention is all that the storm needs.* It also needs the disk for it, and a load that outlasts twice the slowest relist.
- *Larger pages shorten the storm.* They did not in the one run, which had worse hosts and less hardware.
- *The median second hides host steal.* Steal lasts minutes, so it is close to the whole run's p99.
- *The median generator stands for the cluster.* Its read p99 was 48 ms where that of all requests was 73.

## Runs after the congestion fixes

Storm 4 led to [bulk-window.md](bulk-window.md), and the 1,000 processes to [congestion.md](congestion.md). These are all later runs.

| Run | Build | Outcome |
|---|---|---|
| 2 shards at 60,000, 80,000 and 87,500 operations/s | 5494787 | No error. Read p99 480, 5,400 and 870 ms. Only one shard queued, and its loop and apply thread were 28% and 25% busy. In the last run its connection had 1 to 2 MB unsent at 65 MB/s, with a round trip of 19 to 24 ms instead of 2.7. |
| Storm 5: 7 minutes of load and of history | beedde1 | No failed request, longest read 604 ms, no violation. **Incomplete:** the pod relists took 327 s, the load ended before their watches had caught up, and their replay then slowed until they expired. I had repeated the mistake of storms 1 to 3. |
| Restart of all nodes, then storm 6 after 70 s, 15 minutes | beedde1 | In the manual. Read p99 64 ms over the whole run. One generator started 7 s late and had no error in the cold start. |
| 1,000 processes, five runs | afd6046 | In the manual. The gateways' hosts were listed in rotation, unlike in the failed run, so the comparison does not isolate the fixes. |
| Shard outage, twice | afd6046, 2c76a19 | Below |

I changed the number of ranges in a copy of `scenario.py`: 30 for the storms, and 300 instead of 900 for the 1,000 processes.
The shard outages loaded only events and leases.

The slowest relist took 252 s in storm 4, and 327 and 285 s with the bulk window. The storage machines had 6 cores instead of 8.

### Feeds after a shard's outage

One shard with events and leases, three gateways, and all replicas killed for 12 s. Two gateways were normal 11 s after the
restart. The third stayed at 7,500 of its 11,400 operations/s and a latency of 140 ms until the end, 73 s after the restart.
864,000 requests failed in all.

I first suspected its history replay, but the followers sent only 1 MB/s. All feeds were on the leader: followers refuse feeds while they
catch up, and a leader ended only those that had been handed over to it. The path from the leader to that gateway carried 62 MB/s
when idle, against 230 to the others, and before the outage a follower had served a part of its feeds.

| Option | Verdict |
|---|---|
| A gateway moves its feeds off a leader that answers slowly | Addresses the one slow path, but needs a new signal between the shard client and the watch hub. Not built. |
| A leader above its limit also ends feeds that are over 10 s old (kept) | A few lines. The balancer's estimate of a shard's feed traffic now saturates at about three times that limit. |

With it, the leader's traffic fell from 202 to 97 MB/s within 15 s, one follower took 75 MB/s, and all gateways recovered. The other
follower took none; I did not find out why. That was one run on other machines, whose slowest paths were again the leader's, at
37 to 59 MB/s. A gateway whose path to a leader cannot carry its point requests stays overloaded in either build.

## Open

- Cold caches: a full restart followed by the full load still fails requests for about half a minute.
- The run at 100,000 writes/s has not been repeated with the fix in [scale-watch-catch-up.md](scale-watch-catch-up.md).
- A move under load ran at 13 MB/s, below the 17 MB/s of the build without the yielding throttle.

## Superseded figures

These are from the builds of the first table, with the percentiles of the median generator. They had 3.6 watch deliveries per write.

### The reference load

3 coordinators (2 cores), 8 gateway machines (8 cores) and 12 storage machines (4 cores) ran for 15 minutes, with 4,800
client connections, compaction every 2 minutes, a retention of 2 minutes and TTL expiry. The watches received 90,000
events/s, which is 3.6 per write rather than the nominal 5. No request failed, and 198M records had no violation.

| Latency, ms | p50 | p99 | SLO |
|---|---|---|---|
| Read | 17 | 89 | 25, missed |
| Write | 20 | 112 | 50, missed |
| Write to watcher | 37 | 661; worst 36,000 | 50, missed |

A read needs three round trips in a row. Three bare TCP handshakes between these machines took 6.9 ms at p50 and 25.6 ms
at p99 during the run, so this network alone exceeds the read SLO. The rest of the tail is unexplained: storage machines
had runnable threads waiting a third of the time, and a log write rarely took over 16 ms. The worst watcher was limited by
the size of catch-up batches, which now grow. In a later 2-minute run, read p99 was 60 ms and the worst watcher's 115 ms.

| Cores in use | kshard processes | Tunnel | Kernel and other processes | Total |
|---|---|---|---|---|
| Storage | 16.3 | 5.2 | 7.6 | 29.1 |
| Gateways, without generators and API servers | 10.8 | 3.7 | 3.2 | 17.7 |
| Coordinators | 0.5 | 0.8 | 0.9 | 2.1 |
| All | **27.6** | 9.7 | 11.7 | **48.9** |

The target is 48 cores or fewer. Use is 48.9, of which the network costs between 9.7 and 21.4, besides kshard's own
11.0 in system calls. The machines had 118 cores, generators included. A smaller set was not tried.

Two real kube-apiservers 1.34 without a watch cache used the same gateways. They served 52,000 checked requests with no
error.

#### Scenarios at that load

These ran on the same cluster, plus three 8-core machines for a new shard. None had a violation.

| Scenario | Result | Other requests |
|---|---|---|
| List of 4.0M pods over 8 shards | 801 pages in 109 s; first page 185 ms, last 141 ms | No error; read p99 60 ms |
| Rolling restart of 3,000 watches, an eighth at a time, 5 s down | None expired. Caught up in 125 ms (p50), 319 ms (p99), 4.0 s (longest). | No error; read p99 68 ms |
| Forced relist of all 3,000 watches | Half recovered in 0.2 s; the slowest relist took 270 s. **Nine watches had not caught up** when the run gave up after 5 minutes, so the check is incomplete. A replay gains only 8 MiB/s on its type's writes. | No error; read p99 90 ms, worst 497 ms |
| Live move of leases and events to the new shard | 11 moves of 8.1 GB with history in 8 minutes, at about 17 MB/s although 128 MiB/s was allowed. Each paused its range for 40 to 87 ms. The load ran for three quarters of that time. | No error; read p99 67 to 124 ms, write p99 162 to 337 ms |
| Catalog leader killed | No visible effect: the longest request took 196 ms, against 211 ms before | No error |
| All replicas of the shard with events and leases killed for 12 s | 471,000 requests for those types timed out or were refused. **The backlog took 48 s more to clear.** Watches resumed without a gap or an expiry. | No error; longest request 130 ms. A real API server stayed ready. |
| Storage machine with three replicas destroyed | Longest request 1.05 s, above the target of 1 s. Replaced after 99 s, of which 30 s is `dead_node_timeout`. | No error |

### Scale-out

Each shard had three one-core machines of its own, one 4-core gateway machine, 20,000 objects and 50 watches, besides 180
type-wide watches in all. Each point is 16 s of the reference mix.

| Read p99 in ms, at operations/s per shard | 500 | 1,000 | 2,000 | 7,000 | Within the SLO | With read p99 under 100 ms | Without errors |
|---|---|---|---|---|---|---|---|
| 2 shards | 21 | 25 | 39 | 158 | 1,000/s | 6,000/s | 14,000/s |
| 4 shards | 20 | 34 | 46 | 81 | 2,000/s | 28,000/s | 56,000/s |
| 8 shards | 18 | 42 | 53 | 92 | 4,000/s | 56,000/s | 112,000/s |
| 16 shards | 35 | 53 | 73 | 156 | No point | 32,000/s | 112,000/s |
| 32 shards | 59 | 64 | 89 | 2,332 | No point | 64,000/s | 224,000/s |

The last three columns give the highest total rate that was tried and passed. The steps are coarse, and only 4 and 8
shards were tried above 7,000 per shard.

**The target of 80% of linear within the SLO is met up to 8 shards, at a low rate, and missed at 16 and 32.** The limit is
packets at the leader's one core, which reaches its ceiling near 2,000 operations/s and then batches more. With more
gateways, fewer requests share a packet.

### Headroom and fan-out

3 coordinators (4 cores), 36 gateway machines (8 cores) and 45 storage machines (4 cores) with 45 shards. No request
failed, and no run had a violation or met the SLO.

| Objects | Reads/s | Writes/s | Watches | Events/s | Seconds | Read p50, p99 in ms | Write p99 | Watcher p99 | kshard cores |
|---|---|---|---|---|---|---|---|---|---|
| 2M | 150,000 | 25,000 | 3,000 | 87,000 | 20 | 19, 96 | 98 | 143 | 67 |
| 2M | 300,000 | 50,000 | 15,000 | 249,000 | 20 | 25, 180 | 165 | 288 | 77 |
| 2M | 600,000 | 100,000 | 30,000 | 499,000 | 20 | 33, 267 | 277 | 477 | 94 |
| 50M | 583,000 | 98,000 | 30,000 | 457,000 | 30 | 35, 178 | 198 | 391 | Not measured |
| 2M, fan-out | 0 | 25,000 | 3,000 type-wide | 1,150,000 | 20 | | 68 | 61 | 53 |

The 50M objects were created in 109 s. In that run one of the 36 generators started a minute late, and at least three
watches fell up to 48 s behind and did not finish, so its check is incomplete.

At the highest rate, gateways sent 15,000 packets a second each, near the tunnel's limit, and storage sent 1.9 GB/s.
No run reached saturation. In the fan-out case storage sent only 0.22 GB/s, because a gateway shares one feed among its
watchers; the bandwidth is between gateways and API servers, here on loopback.
