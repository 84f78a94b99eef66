# The three full-size runs on separate machines

State: each has had a [short first attempt](#first-attempts) and a [full run](#the-full-runs). All carry their load without a wrong answer, and **all three miss the SLO**.
The next section's fleets are the first estimates. `scripts/cluster/prepare_run.py` has the layouts, and [its README](../scripts/cluster/README.md#the-full-size-runs) the steps.

## The questions

1. **Does the documented deployment hold the reference load for an hour,** with TLS and default settings, real API servers and a continuous backup, through a
   move of events and leases, lists of 4M pods, a storm and a power cut? One machine lacks the disk for 30 minutes of history.
2. **Does it hold four times that load for ten minutes,** with 50M objects and 30,000 watches, on at most 4.5 times the cores? That is more than one machine's 32 cores.
3. **Do 1,000 nodes hold the reference load over a real network,** before the loss of a zone and from 5 s after its loss and its return? On one machine they saturate at 7,000 operations/s.

## The smallest fleets

A machine has 4 GiB of memory a core, at most 8 cores, and 32 GiB of disk, of which the data can use 24. Below 30% free, kshard discards history early, which
would void the default retention. Less 2 GB of log, a storage machine thus holds 16 GB. A replica stores 1.3 KB for each object and retained write.

| | 1. `hour` | 2. `headroom` | 3. `many-nodes` |
|---|---|---|---|
| Objects and history of one zone, GB | 16 + 68 (35 minutes) | 65 + 80 (10 minutes) | 16 + 10 (5 minutes) |
| Gateway machines, with the generators | 6 of 8 cores | 21 of 8 | 15 of 8, with 5 or 6 gateways each |
| Coordinators | 6 of 2 | 6 of 4 | 6 of 4 |
| Storage machines | 24 of 4 | 36 of 4 | 24 of 8, with 38 or 39 nodes each |
| Shards | 16, and 8 for the move | 48 | 305 |
| Object store for the backup | 5 of 2 | | |
| Machines; cores | 41; 166 | 63; 336 | 45; 336 |
| Minutes, with the start, the fill and the check | 95 | 40 | 30 |
| Core-hours | 263 | 224 | 168 |

That is 655 core-hours. One piece of work may use 1,000 and the project 6,000, so one failed run can be repeated, but not all three.

- **Disk sets the storage machines of runs 1 and 2.** Even shards would need 18 and 30. The move takes events and leases off some machines and spreads them
  over all, so the fullest holds a fifth of the history, and 2 GB of objects: 15.6 GB. That leaves almost no margin. The result has each role's fullest disk.
- **Events and leases move to eight new shards, not one.** Their 35 minutes of history are 41 GB a replica, which no machine holds. They move in the third minute.
- **A generator records 53 bytes for each request and event,** 57 GB in the hour, or 10 GB on each of six machines. Each list of 4M pods adds 212 MB, so there are only three. Run 2 keeps the 30,000 operations/s a machine.
- **The backup writes about 75 GB in the hour:** 45 GB of changes and five bases of 6 GB. That excludes a file location, so SeaweedFS joins five disks.
- **The cores of run 3 are a guess.** 305 shards and 80 gateways share few packets, so the load is about 500,000 messages/s. At 16,000 a core, sent and received, that is 60 cores
  before any other work.

## First attempts

The questions are the same, but for minutes: does each layout form, fill and carry its load at all, and what fails first? Less history needs fewer disks, so
`short-hour` has 12 storage machines and one for the backup (110 cores), and `short-headroom` has 24 (288 cores). `many-nodes` keeps its fleet. The estimate for all three is 220 core-hours.

They took 55, 78 and 65 core-hours. The machines were VMs on shared hosts, of unequal processors, and their traffic passed through a tunnel with one thread on each.
Latencies are p50/p99 in ms, over all generators. "Withheld" is the steal time that the machines reported.

### 1. `short-hour`, on 57b8de12

The fill of 12M objects took 125 s, and the first base of the backup 83 s. No run had a failed request or a violation.

| Run | Read | Write | Watcher | Cores of kshard | Withheld |
|---|---|---|---|---|---|
| 60 s directly after the fill | 17/310 | 35/250 | 54/770 | 21.0 | 16.9 |
| 10 minutes with the backup, after the three machines with the most steal time were replaced. Its first 90 s: | /59 | /150 | /190 | 24.5 over the run | 11.9 over the run |
| The move: leases in 30 s, events in 68 s | /51 | /160 | /190 | | |
| Lists of 4M pods: 47, 77 and 107 s, the last two into the storm | /160 | /140 | /220 | | |
| The storm, which ended after 327 s, and a power cut of 20 s | /130 | /130 | behind | | |
| 30 s afterwards, beside a verification of the backup | 21/89 | 37/89 | 47/140 | 19.8 | 11.4 |

- The bare round trip under that load was 2 to 3 ms, and 6 to 16 at p99. Two in a row took up to 26 at p99, so no build could have met 25 for reads there.
- That does not explain the medians. A read waited 4 ms for its replica and 10 for the sequencer. With an even number of members, writes always needed two rounds.
  One machine had hidden that, and the six coordinators had never been timed over a network.
- Each move copied 13 to 20 MiB/s, and the storm left cores idle. Both waited for round trips.
- The replaced storage machine had its replicas back in under a minute, at 40 MB/s for each.
- The backup took 0.6 cores and lagged by 1 to 2 s. Its verification had not ended after 4 minutes, so **it is unverified**.
- The machines' image takes 20 GB of the disk, and counts toward the 30% that must stay free. The data thus has 11 GB and not 16. The full run needs a file system of its own for the data.

#### Again on dc8bea40

This build has the [offer quorum](jitter.md), the [order of a storm](storm-order.md) and more chunks of a move in flight. The run had other machines, no backup and no power cut, and took 25 core-hours.
The hosts withheld 16.7 cores, so the two runs are no controlled comparison. It had no violation.

| | 57b8de12 | dc8bea40 |
|---|---|---|
| Read p50; write p50 | 20; 43 | 14; 38. Two gateways had 9; 31, and a read p99 of 15 to 23 outside the storm. |
| Move of leases; of events, s | 30; 68 | 14; 41 |
| First list of 4M pods, s | 47 | **147**, most of it during the storm. The median page took 117 ms. |
| Last watch current after the storm, s | 327 | **328**. Three of the six gateways were done after 48 s. |
| Failed requests | 0 | **1.6M** |

All failures were on one gateway, whose host withheld 4 to 6 of its 8 cores. It shed its clients twice for 30 s, as designed, but its generator had no other endpoint.
The list began only 50 s before the storm, but it had ended within that time before. It may have become slower; the pacers' reaction to jitter is the first suspect.

### 2. `short-headroom`, on d70ea10b

The fill of 50M objects took 204 s. In 60 s at 600,000 reads/s, 100,000 writes/s and 30,000 watches, **the cluster collapsed**: reads 70/22,000, writes 190/8,300, watchers 1,200/74,000,
and 1.0M failed requests. The check found no violation. kshard took 83 cores, and the hosts withheld 51.

The storage machines were too small: 4 cores with 10 to 20% idle, and caches that did not hold all objects. But the overload also fed itself. The gateways sent 1.3M messages/s, where 200,000
would do, and the slowest storage nodes answered up to 220,000 a second. [Retries now have a budget](retry-storm.md). The full run needs storage machines of 8 cores.

### 3. `many-nodes`, on 57b8de12

A machine had 38 or 39 storage nodes, or 5 or 6 gateways. The 1,001 nodes formed and 736 of 915 parts were placed within 63 s. The fill took 146 s.
**The fleet was saturated before the zone was lost**: kshard took about 120 cores for 850,000 messages/s, the hosts withheld about 70, and a storage machine's tunnel was 90% busy.

| One of the better generators, in intervals of 10 s | Read | Write | Watcher |
|---|---|---|---|
| Before the loss | 28 to 51/90 to 630 | 73 to 120/900 to 3,900 | 180 to 320/1,200 to 4,700 |
| The zone is down | 56 to 65/400 to 650 | 170 to 180/5,000 | 2,000 to 4,000/8,700 to 14,000 |
| Its return, for 35 s, with 11,500 failed reads | 28 to 56/2,300 to 11,000 | 79 to 160/4,800 to 9,200 | up to 12,000/41,000 |
| Afterwards | 24 to 30/38 to 58 | 66 to 100/160 to 590 | 100 to 250/170 to 25,000 |

Thirteen of 15 generators finished, and their own checks found no violation. The other two still waited when the cluster was given back, so **the joint check did not run**.

| Finding | Cause | State |
|---|---|---|
| Two minutes after the load, two gateways still named 146 live nodes as unreachable, and switched 15 routes a second to relays | A slow call made its peer silent until a ping was answered, and a gateway sent 40 pings a second. Each switch abandoned the calls to that peer. | Fixed. A late call gets one ping beyond the limit, while pings return promptly. My first fix lacked that condition, and sent 42% more probes over a congested link than its test allows. |
| A type-wide watch stayed 200 s behind, and replayed 3,000 events/s, nine in a read | The abandoned calls, or the pace of 8 MiB/s for replays | Not measured again |
| Gateways on the slowest machines closed 160 connections a second | Their peers' acknowledgements took over 4 s | Open |
| `kshard status` had 952 lines | It listed every rule | Fixed |

The next attempt needs twice the machines at half the size, because the tunnel limits each machine's packets.

## What the runs do not show

- The storm makes all watches relist. Their revisions have not expired, which only [`TestExpiredWatchesRelist`](earlier-figures.md#expired-watches) stages.
- The part of a disk that loses unsynced writes in a power cut has only 8 GiB. With the data outside it, the cut ends the processes without closing their connections, but the page cache survives.
- The zone is lost by SIGKILL, so peers get resets. Each gateway machine has gateways of all three zones, because a generator's traffic to another machine would cost more than kshard's own.
- The API servers use another key prefix than the generators, and one client each. They show wrong answers and failures, and add no load worth counting.

## Rehearsals

`scripts/cluster/rehearse.sh` ran each on 3 cores, with 20,000 objects, 700 operations/s and 14 to 24 nodes. No check found a violation or a wrong answer.
The zone's loss failed three of the generators' writes, on the killed gateways, and one request of each API server.

With equal ports on all its machines, SeaweedFS created every volume on the first one's disk, while its status listed them on all. With other ports, 12 volumes were on three disks.

## Second attempts

- `short-headroom` with storage machines of 8 cores (384 in all): does four times the load still collapse with the retry budget, and what saturates first? Afterwards, on the same machines: how soon does a fresh cluster spread by itself under those rates?
- `short-hour` with coordinators of 4 cores: does the new limit on lists shorten the storm over a real network, and what does a lone list wait for?
- `many-nodes` on 81 smaller machines: with fewer probes and a tick that follows the sequencer's queue, do 1,001 nodes carry the load, and survive the loss and return of a zone?
- `headroom` for its ten minutes, on the 30 storage machines that its history needs, and then the spread again with the corrected balancer.
- `short-hour` on the last build, for the second table of [time-breakdown.md](time-breakdown.md).

All latencies below are p50/p99 in ms, over all generators. No run had a violation. [time-breakdown.md](time-breakdown.md) has the two runs of `short-hour` with its tables.

| Run and build | Cores of kshard; withheld | Read | Write | Result |
|---|---|---|---|---|
| `short-headroom`, c4417632 | 72; 11 | 13/120 | 30/120 | No failed request. The median generator had 12/30 and 29/68. The watch of all leases, 190 MB/s on one TLS stream of a starved machine, fell 14 s behind. |
| The same machines, a fresh cluster of 1M objects without a split | 60; 7 | 11/53 | 36/330 | No failed request, but **the balancer stayed at 4 shards**. It had [no measure of bytes](balancer-traffic.md). |
| `short-hour` with coordinators of 4 cores, 1d0d87ad | 30; 3 | 10/27 | 19/78 | The latencies precede the list. The sequencer's wait in a read fell from 6.6 to 4.1 ms. List 57 s; storm 250 s, of which the last 70 without load. |

## The full runs

With the second attempts they took 670 core-hours. They overlapped in time, on separate machines of one pool, so each may have raised the CPU that the others' hosts withheld.

### 1. `hour`, on 30923bdc

Coordinators had 4 cores, so the fleet had 41 machines and 178 cores. **No request failed in the hour, not even in the power cut,** and the joint check of 776M records found no violation. Both API servers had no error.
kshard took 27.6 cores: 9.8 in gateways, 15.5 in storage nodes and 2.2 in coordinators. The hosts withheld 6.0. Only 11 of 3,600 seconds met the SLO for reads, and 311 for writes.

| Seconds | Event | Read | Write | Watcher |
|---|---|---|---|---|
| 0 to 180 | | 11/67 | 24/79 | 29/84 |
| 180 to 231 | Leases move in 16 s, and events in 33 | 11/66 | 29/95 | 37/130 |
| 231 to 2,160 | History reaches its retention, and is discarded from then on | 12/87 | 25/92 | 29/97 |
| 2,160 to 2,268 | Three lists of 4M pods: 37, 37 and 33 s | 13/92 | 26/95 | 29/93 |
| 2,400 to 2,507 | The storm, until every generator has 90% of its watches | 37/120 | 44/130 | behind |
| 2,507 to 2,548 | Its tail. The generators ended after 147, 132, 57, 86, 64 and 105 s. | 14/91 | 27/99 | behind |
| 2,548 to 3,600 | A storage machine loses its power for 20 s, near second 3,110. The longest write took 820 ms. | 12/110 | 28/120 | 33/180 |

The lowest p99 of a minute was 30 for reads and 46 for writes. The fullest storage disk was 74% full.

The backup took 0.6 cores and lagged by 1 to 3 s in the samples of each minute. It saved three bases, in 124, 372 and 364 s. **The object store's 110 GB were full after 55 minutes**, and the backup retried from then on; my estimate of 75 GB
predated its larger files. The verification of its last state **ran out of temporary space** on a disk of 24 GB. The state at second 2,160, from the third base and its segments, was verified in 137 s.

### 2. `headroom`, on 00beff1f

57 machines with 432 cores, of which 30 for storage. The fill of 50M objects took 177 s. Over ten minutes, reads took 18/160 and writes 38/160. kshard took **69 cores, 2.5 times the hour's**, and the hosts withheld 18.
No second met the SLO. The best generators had a p99 of 23 for reads and 72 for writes.

**3.84M requests failed, all on one of the 21 gateways.** Its host withheld up to 4.3 of its 8 cores, so it shed its clients repeatedly, and its generator had no other endpoint. That had happened before,
and I had not changed the layout. Its watches fell 160 s behind, and those of two other generators 5 and 13 s at p99. This build had the [quadratic pass](packet-budget.md#other-changes) over withheld acknowledgements.

On the same machines, a fresh cluster of 1M objects went from 4 shards to 7 within 40 s of the load's start. Its moves ended after 53 s, but for one more after 90 s. **28,000 requests failed** in the first 45 s:
one shard already queued writes for 0.5 s before the first move, and another's node lost 3.4 cores. Write p99 then fell from 16 s to 94 to 240 ms, but the slowest watch was still 38 s behind.

### 3. `many-nodes`, on a60fa947

81 machines with 390 cores: 19 or 20 storage nodes on each of 48, two or three gateways on each of 27, and six coordinators. The 1,001 nodes **formed in 8 s**, with TLS. Idle, a node took 16 millicores there.
The fill took 83 s. Under load kshard took 120 cores, and the hosts withheld 22. The joint check ran. **Only 1,183 writes failed: those that were open on the killed gateways.**

| Seconds | State | Read | Write | Watcher |
|---|---|---|---|---|
| 0 to 60 | Healthy | 32/120 | 82/240 | 150/530 |
| 60 to 65 | A zone is killed | 70/270 | 200/890 | 450/1,600 |
| 65 to 105 | It is down | 60/160 | 160/450 | 310/1,200 |
| 105 to 110 | It returns | 77/870 | 290/1,300 | 600/2,200 |
| 110 to 180 | Afterwards | 30/110 | 81/370 | 200/7,800 |

The storage machines were 75% busy and had a queue for the CPU 71% of the time. Two thirds of that work were system calls and the forwarding of 356,000 socket writes a second, for 25,000 client writes.
915 storage nodes share almost no packet or sync, so this load costs over four times as much on them as on 24.

## The storm alone

**With 12M objects on separate machines, does the storm end within 90 s, where it took 327 and 147?** One machine has neither the round trips nor the limited links that set those times.

The run `storm` has only the fill, 30 s of steady load, and the storm with 150 s of load. It has the 24 machines of `short-hour`, with coordinators of 4 cores: 120 cores for about 9 minutes.
Coordinators of 2 cores carry the load too, but each page waits for the sequencer, which took 6.6 ms on them instead of 4.1.

The three watches of all pods are still on one gateway. They are numbers 0, 60 and 120 of the plan, and six generators take the watches in rotation.
That stays, because spreading them would shorten the storm without a change in kshard.

### The result, on 1898de60

**No: the last watch was current after 115 s.** The other five gateways ended within 78 s. No request failed, and the joint check of 75M records found no violation.
This is one run on other machines than the earlier ones, so it is no controlled comparison. It took 20 core-hours.

The fleet was six gateway machines of 8 cores with the generators, six coordinators of 4 and 12 storage machines of 4, with TLS and default settings. They were VMs on shared hosts, whose speeds differ, and their traffic passed through forwarders on their own cores.
**The hosts withheld 8.0 of the 120 cores during the storm:** 1.7 from one storage machine, 1.1 from gateway 2 and 1.0 from a coordinator. The most from one machine in 5 s was 2.4.
The machines of gateways 1 and 5 lost up to 3.7 and 4.1 cores in the fill, so I replaced them before the load. The shares and limits are counted as in [time-breakdown.md](time-breakdown.md#method), except for the storm's limit.

| Phase | Took | Limit | Half; 90%; last | Role: computing, sending, clients, disk, waiting, in % | Waits, mean ms | Why the last were last |
|---|---|---|---|---|---|---|
| Fill of 12M objects | 113 s | 24 s | Generators: 80; 113; 113 s | Storage 15, 27, 0, 1, 57. Gateways 5, 5, 8, 0, 82. | Commit 9.4, queue 4.9, sequencer 3.9 | Slower machines: the two that were then replaced |
| A read at the reference load | p50 10 ms | 2 ms | p99 42 ms | Gateways 9, 11, 22, 0, 58. Coordinators 3, 19, 0, 0, 78. | Sequencer 4.6, beside it the replica 3.4; queue 1.3 | A slower machine: gateway 2 lost 1.4 cores, and its batches took 13 ms instead of 4 to 6 |
| A write | p50 22 ms | 7 ms | p99 74 ms | Storage 10, 20, 0, 1, 69 | Queue 7.1, commit 5.7, sequencer 4.1 | Not isolated. Events, leases and pods had a higher p99 than the other types. |
| Storm | **115 s** | 75 s | Watches: 0.2; 22; 115 s. Generators: 53; 115; 115 s. | Gateways 17, 23, 23, 0, 38. Storage 17, 26, 0, 1, 57. | A long list: start 10,400. A scan: **admission 126, window 37**, replica 17, read 1.2. | More work: gateway 0 received 24.6 of the 82 GB, at a paced rate. Its three lists of all pods took 108 s, and their replays 7. |
| A read in the storm's first 32 s | p50 21 ms | 2 ms | p99 69 ms | As in the storm | **Queue 9.4**, replica 8.0, beside it the sequencer 7.5 | Not isolated |
| A write in those 32 s | p50 34 ms | 7 ms | p99 120 ms | As in the storm | Commit 8.2, queue 6.8, sequencer 4.4 | Not isolated |

**The earlier limit of 47 s was too low.** It counted only the three lists of all pods, but gateway 0 also serves its share of the other lists: 18.6M objects in all. Its 24.6 GB need 75 s at 330 MB/s, so the storm took 1.5 times its limit.
That link rate is from the earlier fleet. In this run, the best seconds of three gateways had 350 to 360 MB/s.

Each gateway's metrics were also sampled every second. The rows cover the storm until that gateway's last watch, and the stages are means.

| Gateway | End, s | Pages and history, GB | MB/s: mean; best second | Start, s | Admission, ms | Window, ms | Replica, ms | Median window, MiB | Cores of 8: idle; withheld |
|---|---|---|---|---|---|---|---|---|---|
| 0 | 115 | 24.6 | 214; 300 | 25 | 124 | 23 | 17 | 815 | 2.5; 0.3 |
| 1 | 78 | 16.0 | 205; 351 | 21 | 163 | 33 | 17 | 1,012 | 2.8; 0.4 |
| 2 | 67 | 10.2 | 152; 241 | 23 | 240 | 79 | 25 | 4 | 1.6; 1.0 |
| 3 | 53 | 12.7 | 239; 314 | 23 | 48 | 17 | 15 | 7 | 2.5; 0.1 |
| 4 | 36 | 9.1 | 253; 348 | 14 | 92 | 17 | 14 | 1,024 | 3.2; 0.0 |
| 5 | 51 | 9.2 | 180; 358 | 22 | 161 | 37 | 16 | 3 | 2.4; 0.1 |

### What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| One gateway fetches the same pods three times | 90 s needs a mean of 273 MB/s on gateway 0, which is 83% of its link. Two of the three lists are 10.4 of its 24.6 GB. | Share the scans of one range in a gateway. The remaining 14.2 GB would take 66 s at the measured rate, less than gateway 1's 78. |
| [The pacing](storm-pacing.md) holds pages back beside idle cores | In 73 s with queued scans, gateway 0's window was at least 64 MiB, which its at most 27 scans of 1 MiB cannot fill. Yet a call waited 24 ms for it, and the gateway received 230 MB/s with 2.4 idle cores. Gateways 1 and 4 had 203 and 262 MB/s in such seconds. | Pace at a rate that follows the link, instead of a fixed one. At its best second's rate throughout, gateway 0 would still need 82 s. |
| The window stops bounding the replies while calls are paced | It grew from 4 MiB to its maximum of 1 GiB on five gateways. The probable cause is that a paced window counts as fully used, and may grow to twice its use. | [Fixed](bugs/N770-paced-calls-grow-the-bulk-window.md) after this run |

No counter records the paced time, so the second row is an inference from the window's size. Where the window was small, as mostly on gateways 2, 3 and 5, its wait and the pacing's cannot be separated.
There was no run without pacing, so its gain for reads on these machines is unknown.

**The start queue did not limit the throughput.** Gateway 0 had queued scans in 102 of its 115 s, and the lists of all pods had their first page after 0.3 s.
It did set the order: 59 lists waited for its limit of 45 s, and then shared their gateways with the longest lists.
