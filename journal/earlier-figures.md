# Figures of earlier builds

The manual published these measurements up to v0.2.0, and those of [the last section](#v040-and-v050) up to v0.5.0. The former describe the builds that they name, or builds shortly before v0.2.0, and their
remarks on mechanisms and defaults are of that time. [docs/performance.md](../docs/performance.md) has the current figures.

The README's summary was:

- On 8 cores with 1M objects, kshard holds 120,000 to 139,000 operations/s of a Kubernetes-like mix within a read p99 of
  25 ms in 10-second trials, at least 11 times etcd split by type ([method](#one-machine)).
- On one machine, it lists 4 million pods over 8 shards in 23 to 31 s, exactly, while writes land.
- It held 12M objects, 150,000 reads/s and 25,000 writes/s for 15 minutes on 34 cores of 14 shared machines, with no wrong
  answer. It missed that p99, at 73 ms. An earlier build held the same load on 1,000 machines ([sizing](#separate-machines)).

## One machine

On 8 cores with 1M objects, kshard holds **120,750 to 138,862 operations/s** of the reference mix within the SLO, in three
runs. Its worst run is **11 times** the best run of etcd split by type, which held 7,000 to 10,646.

The SLO is a p99 of 25 ms for a point read, 50 ms for a write, and 50 ms from a write to its watcher. The
[reference mix](../docs/testing.md#kshard-bench) has six reads and five watch deliveries to one conditional write, 3,000 watches, and values
of 3 KB on average.

### Targets

Ratios compare the medians of three runs.

| Measure | Target | Result | Verdict |
|---|---|---|---|
| Highest rate within the SLO | 5 times the better baseline; the goal is 10 | 19.8 times; run by run 13.0, 17.3, 19.8 | Met, and so is the goal |
| Saturated writes per core | 3 times etcd | 6.0 times | Met |
| Saturated reads per core | 3 times etcd | 6.4 times | Met |
| Watch deliveries per core, all watches type-wide | 5 times etcd | 6.9 times | Met |
| Read p99 at etcd's highest rate | Half of etcd's | 0.15; run by run 0.08, 0.15, 0.32 | Met |
| Write p99 there | Half of etcd's | 0.65; run by run 0.13, 0.65, 0.62 | **Missed** |
| Write to watcher p99 there | Half of etcd's | 0.27; run by run 0.11, 0.27, 0.66 | Met, but see below |
| Idle p50 of read, write, write to watcher | Within 2 ms of etcd's | 0.3 ms faster; 0.2 and 0.1 ms slower | Met |
| Memory | A 1-core, 4 GiB node serves 1.5M objects | 2,365 MiB resident with full caches | Met in one run |

- **Rate.** The peaks are the best of noisy trials. kshard passed 3 of 5 trials at 105,000/s, 3 of 5 at 120,750/s and 2 of 4 at
  138,862/s. It failed the first trial of every run, probably because its caches were not yet warm. The baselines varied more, by a
  factor of up to 2.3, so 11 times is the safer figure. The [roofline](roofline.md) is about 220,000/s.
- **p99.** etcd's tail at its highest rate is erratic: it missed the SLO in two of the three trials compared here. Against the
  trials in which it passed that rate, the ratios are 0.38, **0.73** and **0.80**. Against split etcd they are 0.18, 0.60
  and 0.44. kshard's trial directly follows its overload trials, whose events are still expiring, and from about 6,000/s it
  [paces its work](pacing.md) to save CPU.
- **Fan-out.** kshard delivered all that was offered, with a delivery p99 of 27 to 545 ms. etcd's was 144 to 399 ms at a seventh
  of that rate.

### Results

Each cell lists runs 1, 2 and 3.

| Measure | kshard | etcd | Split etcd |
|---|---|---|---|
| Operations/s within the SLO | 138,862; 120,750; 138,862 | 7,000; 3,026; 5,292 | 10,646; 7,000; 7,000 |
| Cores at that rate | 6.6; 6.3; 6.3 | 5.1; 4.0; 4.8 | 6.7; 6.3; 6.2 |
| Saturated reads/s | 225,092; 224,084; 220,604 | 73,805; 64,113; 69,817 | |
| per core | 63,583; 59,584; 57,718 | 9,997; 8,557; 9,339 | |
| Saturated writes/s | 74,208; 76,116; 73,903 | 11,851; 11,130; 12,284 | |
| per core | 10,485; 10,769; 10,254 | 1,751; 1,637; 1,759 | |
| Fan-out deliveries/s | 794,867; 798,795; 795,362 | 111,440; 106,373; 108,429 | |
| per core | 122,960; 136,618; 129,010 | 18,958; 18,230; 18,745 | |
| **At etcd's highest rate in that run, ms** | | | |
| Read p99 | 8.5; 6.8; 6.6 | 107; 45; 20 | 12; 39; 67 |
| Write p99 | 12.5; 10.7; 9.4 | 94; 16; 15 | 18; 18; 22 |
| Write to watcher p99 | 13.6; 12.4; 10.2 | 126; 47; 15 | 28; 17; 28 |
| Read p99.9 | 10.0; 9.5; 8.2 | 239; 233; 169 | 32; 271; 202 |
| Write p99.9 | 17.6; 14.8; 12.0 | 207; 223; 167 | 43; 234; 193 |
| Write to watcher p99.9 | 18.4; 16.1; 12.7 | 216; 218; 163 | 64; 98; 185 |
| **At 140 operations/s** | | | |
| Read p50, ms | 1.25; 1.28; 0.90 | 1.56; 1.47; 1.62 | |
| Write p50, ms | 2.95; 2.98; 2.24 | 2.74; 2.67; 2.87 | |
| Write to watcher p50, ms | 2.95; 3.13; 2.33 | 2.93; 2.69; 2.85 | |
| Cores, shortly after the bulk load | 1.7; 1.9; 1.5 | 0.5; 0.4; 0.5 | |
| Bulk load, s | 23; 26; 22 | 96; 91; 97 | 96; 91; 96 |

![p99 latency against load](images/latency.svg)

Each mark is a trial from [latency.csv](images/latency.csv), and lines join the medians.
[The v0.1.0 figures](v0.1.0.md) compare the two versions.

### Method

| | |
|---|---|
| Hardware | A 32-core AMD EPYC VM that ran nothing else, with one disk, over loopback. All of a system's processes share 8 cores, and the generator has 12 others. The host withheld 2 to 15 CPU-seconds in each run. |
| kshard | Commit ac08cbf, the cluster of `kshard dev`: three replicas, fsync on. Default settings except `--min-retention 0`, so that it compacts within each trial. |
| etcd | 3.7.4, three members, fsync on, [tuned](baselines.md). It never compacts, which favours it. Split etcd has a second cluster for events and leases. |
| Trials | 2 s of warm-up and 10 s measured. The mix is open loop, timed from the intended send, and the generator's scheduling lag had a p99 of at most 1.3 ms. Every answer is checked. |
| Rate search | Steps of 15%, until a rate misses the SLO twice. Runs 2 and 3 start at the system's previous peak. One passing trial counts, so sustained rates are lower; see the next section. |
| Order | Three runs on fresh data, alternating between the etcd systems and the kshard versions. Two systems load at once on separate cores, and are then measured one after the other. |

These commands take the same measures, but load the systems one at a time:

```sh
make tools
make compare GENERATOR_CPUS=20-31 COMPARE_FLAGS="-repeats 3 -duration 10s -warmup 2s \
  -measures idle,peak,latency,curve,fan-out,reads,writes" | tee compare.log
go -C test run ./plot ../latency.svg < compare.log
```

### Tails during disturbances

`make compare-tails` with 200,000 objects, one run for each column. Each cell is p99 / p99.9 in ms. Bold figures miss the SLO.

| | etcd at 3,026/s, two runs | kshard at 70,000/s | kshard at 120,750/s |
|---|---|---|---|
| Heaviest compaction: read | 10 / 15; 15 / 25 | 11 / 13 | **35** / 47 |
| Write | 10 / 15; 14 / 21 | 14 / 17 | 44 / 60 |
| Lightest compaction: read | 10 / 60; 15 / 166 | 10 / 12 | **26** / 35 |
| Snapshot to an empty node: read | **133** / 165; **150** / 277 | 15 / 21 | **28** / 35 |
| Write | **135** / 156; **195** / 271 | 20 / 26 | 38 / 52 |
| Leader killed, in a window of 8 s: read | **986** / 1,057; **1,019** / 1,082 | 12 / 196 | 19 / 188 |
| Write | 14 / 31; 13 / 39 | **156** / 273 | **153** / 263 |
| Failed requests, which the latencies omit | 1,155; 1,251 | 0 | 0 |

In this longer run at 120,750/s, during which the host withheld 18 CPU-seconds, reads missed the SLO even without a fault.

### Other cases

`make compare-wide` at commit ac08cbf, one run each unless a cell lists several, with windows of a few seconds. Bold figures are
worse than etcd's. The [wide measurements](wide-measurements.md) have the settings and causes.

| Case | kshard | etcd |
|---|---|---|
| Mutual TLS: reads and writes/s per core | 51,383 and 11,057 | 3,883 and 1,272 |
| Values of 100 B: reads and writes/s per core | 92,615 and 21,995 | 12,336 and 2,926 |
| Values of 1 MiB, 8 clients: reads and writes/s | **1,907** and 599 | 2,482 and 188 |
| A hot key with 10 writers: commits/s | 467 | 434 |
| Namespace churn, 8 clients: writes/s | **1,700** | 1,974 |
| Mass expiry: delay of the last event; slowest other write | **1.5 s**; 13 ms | 0.7 s; 356 ms |
| Restart of all servers | 1.4 s | 2.1 s |
| Then, with cold caches: read and write p99 | **14 and 12 ms** | 7 and 6 ms |
| Backup and restore of 100,000 objects | 1.2 and **1.04 s** | 1.5 and 0.96 s |
| `node remove`, which waits until a stopped node counts as down | **4.8 s** | 0.01 s |
| Through kube-apiserver, in ms: two runs, then one with mutual TLS | | |
| Get of 100 B | 1.4; 1.7; 1.7 | 2.3; 2.3; 2.6 |
| Update of 100 B | 3.6; 4.2; 4.6 | 4.9; 5.0; 6.6 |
| Update of 1 MB | 42; 45; 46 | 44; 49; 63 |
| List of 1,000 objects of 3 KB | 58; **56**; 54 | 60; 52; 74 |
| The same with cold caches | 68; 63; **84** | 89; 88; 78 |
| A hot key, per commit | 7.1; 7.1; 7.5 | 7.6; 7.6; 7.8 |
| Latest deletion of an Event after its TTL | 170; 170; 180 | 690; 640; 810 |

The memory figure is from `make compare-memory` at 0b4e394: one replica on one core with `--memory-limit 3GiB`, in a control
group of 4 GiB, read until its caches were full.

For reference, [kine](baselines.md) on one unreplicated PostgreSQL server with 100,000 objects served 27,228 reads/s and 9,612
writes/s. It was within the SLO at 7,000/s, the highest rate tried. Its answers fail the history check.

## Separate machines

kshard held the reference load (12M objects, 150,000 reads/s, 25,000 writes/s, 3,000 watches) for 15 minutes on 34 cores
of 14 machines, with no error and no wrong answer. **It missed the latency SLO**, which is a p99 of 25 ms for reads and
50 ms for writes and watch events. On these machines it met the SLO only up to 40,000 operations/s.
Twice the reference rates held on 50M objects with 30,000 watches. At four times, the largest watches fell behind.
A relist storm failed no request. A cluster with cold caches needed 33 s to take the full load, and failed some requests meanwhile.

The reference rates took 24 cores of kshard processes on 14 machines, and 160,000 operations/s took 38 on 43.

### Method and hardware

The machines are Firecracker VMs on shared AMD EPYC hosts, with 4 GiB per core. Their traffic passes through a
user-space tunnel that uses their own cores. A round trip takes 2 to 3 ms, a connection carries 37 to 238 MB/s depending on the pair, a machine
sends at most about 20,000 packets a second, and the hosts stole up to half of some machines' CPU time. Processors differ
by up to a factor of 2. **Each figure is from a single run.** [The journal](scale-runs.md) lists every run.

The build is 125610f, or 34e1359 where marked †, which differs by one fix to moves. Runs of other builds name them. The
sections on 1,000 machines and on faults give the percentiles of the median generator.

Every shard has three replicas with fsync. TLS is off. One [kshard-bench](../docs/testing.md#kshard-bench) process runs beside each
gateway, and all histories are checked together. The final read-back compares revisions, not values. Lists and watches of
events go unchecked until the last process has read its baseline, which was at most 0.4% of the range checks at the
reference load. Percentiles cover the requests of all processes, rounded up to two digits. The keys were split in advance
by expected load. [scripts/cluster](../scripts/cluster/README.md) has the commands.

### The reference load

3 coordinators (2 cores), 5 gateway machines (8 cores) and 6 storage machines (8 cores) ran for 15 minutes, with 4,800
client connections, compaction every minute, a retention of 1 to 3 minutes and TTL expiry. The watches received 156,000
events/s. No request failed, and 217M records had no violation. Two real kube-apiservers 1.34 without a watch cache used
the same gateways, and served 60,000 checked requests with no error.

| Latency, ms | p50 | p99 | SLO | p99 of the median generator | p99 of the median second |
|---|---|---|---|---|---|
| Read | 19 | **73** | 25, missed | 48 | 53 |
| Write | 25 | **85** | 50, missed | 63 | 66 |
| Write to watcher | 35 | **130** | 50, missed | 81 | 84 |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Read p99 | 68 | 52 | 46 | 49 | 49 | 92 | 87 | 59 | 61 | 60 | 85 | 110 | 87 | 80 | 100 |
| Write p99 | 80 | 66 | 57 | 66 | 64 | 110 | 97 | 70 | 71 | 71 | 93 | 120 | 95 | 90 | 120 |
| Watcher p99 | 90 | 87 | 67 | 80 | 89 | 150 | 140 | 110 | 97 | 110 | 130 | 160 | 140 | 130 | 180 |
| Cores stolen in all | 4.1 | 3.6 | 3.2 | 5.6 | 3.9 | 5.5 | 4.6 | 3.3 | 6.0 | 5.6 | 5.7 | 4.6 | 4.7 | 4.8 | 6.7 |
| Most from one machine | 1.4 | 1.3 | 0.9 | 1.3 | 1.2 | 1.1 | 1.5 | 0.8 | 0.9 | 1.0 | 1.4 | 1.6 | 1.4 | 1.3 | 1.5 |

One gateway machine had a read p99 of 31 to 46 ms in the first five minutes, with at most 0.1 cores stolen, and of 86 to
210 ms afterwards, with 0.8 to 1.6. The other machines missed the SLO in every minute too.

A read needs two round trips in a row, and first waits for the shard's next round. During the run, two bare TCP handshakes
from a gateway machine to storage took 6.9 ms at p50 and 21.8 ms at p99, and from storage to the coordinators 4.3 and
12.6 ms. The best run at this load, 90 s of build 7f27bc4 on quiet hosts, still missed the read SLO: its median generator
had a p99 of 26.2 ms for reads, 31 ms for writes and 38 ms for watchers.

| Cores in use | kshard processes | Tunnel | Kernel and other processes | Total |
|---|---|---|---|---|
| Storage | 14.8 | 2.8 | 3.1 | 20.8 |
| Gateways, without generators and API servers | 8.8 | 2.0 | 1.1 | 11.9 |
| Coordinators | 0.4 | 0.6 | 0.7 | 1.7 |
| All | **24.0** | 5.4 | 5.0 | **34.4** |

Use is within the target of 48 cores, but not within the SLO. The network costs between 5.4 and 10.4 of them, besides
part of kshard's own 8.2 in system calls. The machines had 94 cores, generators included.

#### Scenarios at that load

These ran on the same cluster, plus three 8-core machines from the move on. The storm and the cold start were one run of 15
minutes with build beedde1, on nine 6-core storage machines with 9 shards and 7 minutes of history; it used 41 cores. No run in
the table had a violation, and each check was complete. The hosts stole 2 to 10 cores throughout.

| Scenario | Result | Other requests |
|---|---|---|
| Rolling restart of 3,000 watches, a fifth at a time, 5 s down | None expired. Caught up in 163 ms (p50 of the median generator) and 4.0 s (longest). | No error; read p99 110 ms |
| List of 4.0M pods over 10 shards | 801 pages in 66 s; first page 100 ms, last 108 ms. Its 5.2 GB take at least 34 s on one connection. | No error; read p99 150 ms |
| Forced relist of all 3,000 watches, in pages of 500 | Half recovered in about 0.19 s. The slowest were three lists of 4M pods over 8 shards through one gateway: up to 285 s, and as long again until their watches were current. None expired. | No error; read p99 210 ms in the first 30 s, then 37 to 90 ms; longest read 0.66 s. The run's longest namespace list took 11 s. |
| Live move of leases and events to a new shard † | 15 ranges with 3.7 GB in 218 s, each paused for 24 to 71 ms. **13 MB/s under load**, because the copy yields to other traffic; 38 to 52 MB/s for the last 1.3 GB, after the load. | No error, apart from an overlapping cold start in the first 23 s; read p99 80 ms, write p99 97 ms |
| Full load at once after a restart of all nodes | **Overloaded for 33 s**, because the caches were cold | **2,731 requests failed**, all in that period; longest read 29 s |
| Catalog leader killed for 20 s | No visible effect | No error; longest request 192 ms |
| All replicas of the shard with events and leases killed for 12 s † | It answered again 21 s after the kill, and its median was normal 8 s later. 548,000 requests timed out or were refused. Watches resumed without a gap or an expiry. Its p99 stayed at 15 s; see the next row. | No error; longest request 250 ms |
| The same with build 2c76a19, which spreads the feeds afterwards; only that shard and its 15,000 writes/s and 19,000 reads/s, with three gateways | Its read p99 was 150 ms or less 13 s after its restart, and at most 190 ms afterwards. 367,000 requests timed out or were refused. No watch expired. | None ran |
| Storage machine with six replicas and two leaders destroyed, without a connection reset † | The failover's longest request took 0.75 s, and a watch event 1.7 s. **Repair took 285 s**, of which 60 s is `dead_node_timeout`. Snapshots ran at 7 to 36 MB/s in the four cases recorded; one source had lost 3 of its 8 cores. The load paused for about 100 s of that time. | No error; read p99 210 ms, longest 1.2 s during the repair |

### Scale-out

Each shard added a 4-core storage machine (three for 2 shards), a quarter of an 8-core gateway machine (half for 2 shards),
20,000 objects and 50 watches, besides 180 type-wide watches in all. Each point is 15 s of the reference mix. No point had
a violation.

![Read p99 against load for 2 to 32 shards](images/scale-out.svg)

Read p99 in ms, with that of the median second in brackets. Bold points met the SLO for reads, writes and watchers.

| Operations/s per shard | 1,000 | 2,500 | 5,000 | 10,000 | 20,000 | Within the SLO | Without errors | Most cores stolen from a machine |
|---|---|---|---|---|---|---|---|---|
| 2 shards | **25** (24) | **24** (23) | 26 (24) | 30 (28) | 70 (28) | 5,000/s | 40,000/s | 0.5 to 1.6 |
| 4 shards | **24** (21) | **23** (23) | **23** (22) | 27 (26) | 110 (64) | 20,000/s | 120,000/s | 0.4 to 0.9 |
| 8 shards | **18** (18) | **20** (20) | **24** (24) | 27 (26) | 600 (74) | 40,000/s | 160,000/s | 0.4 to 0.9 |
| 16 shards | 49 (49) | 47 (47) | 40 (36) | 44 (45) | 210 (160) | No point | 320,000/s | 1.1 to 2.2 |
| 32 shards | **25** (24) | 38 (37) | 50 (46) | 83 (82) | 6,800 (1,500) | 32,000/s | 320,000/s | 0.7 to 1.9 |

At 30,000 per shard every size but 4 shards had errors. The checks of the points with errors are incomplete from 8 shards on.

**The target of 80% of linear within the SLO is met up to 8 shards, and missed at 16 and 32.** The limits:

- The p99 is already 18 to 25 ms at the lowest load, so a few milliseconds decide the verdict.
- At 16 shards one storage machine lost half of its cores, and the p99 fell as that eased, although the load rose. Steal
  lasts for minutes, so the median second is no better.
- At 32 shards each gateway machine sent 16,600 packets a second at 5,000 per shard, near the tunnel's limit. A gateway's
  requests to different storage nodes share no packets.
- From 80,000 operations/s per gateway machine, the gateway and its generator fall behind. Storage used under half of its cores.
- With 2 shards, one connection carries half of the load. A repeat with build 5494787 held 60,000/s without an error. At 80,000 and
  87,500/s one shard's requests queued, and in the second run its connection was full, at 65 MB/s with megabytes unsent.

### Headroom and fan-out †

3 coordinators (4 cores), 21 gateway machines (8 cores) and 33 storage machines (4 cores) with 33 shards. 22 generators
created the 50M objects in about 150 s. No run met the SLO.

| Objects | Reads/s | Writes/s | Watches | Events/s | Seconds | Read p50, p99 in ms | Write p99 | Watcher p99 | kshard cores | Check |
|---|---|---|---|---|---|---|---|---|---|---|
| 50M | 300,000 | 51,000 | 30,000 | 279,000 | 45 | 17, 54 | 67 | 90 | 65 | Complete; no violation |
| 50M | 599,000 | 101,000 | 30,000 | 384,000 of 500,000 | 60 | 35, 340 | 3,100 | 96,000 | 90 | No violation; **incomplete** |
| 2M, fan-out | 0 | 25,000 | 3,000 type-wide | 1,296,000 | 20 | | 36 | 53 | 52 | Complete; no violation |

No request failed in these runs, but **the headroom target is missed**. At its rates:

- Watches on all pods, events or leases, which take about 15,000 to 30,000 writes/s each, fell behind by 0.4 to 0.7 s per
  second, and did not finish. A shard that applies its writes late had the same effect on one machine, and
  [no longer does](#one-watch-at-25000-writess). This run has not been repeated since.
- Gateway machines sent 20,000 packets a second, the tunnel's limit, and storage sent 2.0 GB/s.
- Storage machines used 2.8 of their 4 cores. Writes to leases, which are few enough to be cached, had a p99 of 0.2 to 0.6 s,
  and those to pods 0.9 to 5.2 s. That suggests cache misses in the apply thread; no profile was taken.
- In an earlier run straight after the bulk load, 9,700 writes failed, and nine watches fell behind by more than the 3 minutes
  of history and expired.

The fan-out case missed the watcher SLO by 3 ms and reached no limit: a gateway used 1.2 cores. Storage sent only 0.47 GB/s,
because a gateway shares one feed among its watchers. The bandwidth is between gateways and API servers, here on loopback.

### 1,000 machines

5 coordinators (8 cores), 80 gateway machines (4 cores) and 915 storage machines (1 core) with 300 shards.
**These figures are from builds eceedac to 443d6d8**, before the sequencer confirmed leadership. A current build ran
as [1,000 processes](#1000-processes) only, at up to half of the reference rates.

| Step | Result |
|---|---|
| Formation from one cluster file | 5.5 s from the first process to a leader for every shard; the target is 2 minutes |
| Split into 300 ranges; creation of 12M objects | 27 s; 63 s |
| Reference rates, 60 s | Held with no error and no violation. Read p50 32 ms, p99 83 ms; write p99 75 ms: SLO missed. 122 cores in kshard. Five watches fell behind and left the check incomplete; the next two runs have the fix. |
| 25 storage machines destroyed; power loss on 24 more and on the catalog leader | No error and no violation in 115 s. All 49 replicas, none a leader, were replaced within 41 s, of which 20 s is `dead_node_timeout`. Read p99 187 ms; longest request 3.4 s. |
| 51 storage nodes killed, 18 of them leaders | No error and no violation in 65 s. All 53 replicas were replaced within about 40 s. Read p99 119 ms; longest request 2.2 s. |

In the first and last of these three runs, some generators started up to 26 s and 10 s late. The lost machines never held two replicas of one shard. A random 5% would take some shard's majority nine times in ten,
so place replicas in zones that fail separately, or use five.

| Cost | 105 nodes, 30 shards | 1,000 nodes, 300 shards | Growth |
|---|---|---|---|
| Idle storage node | 0.010 cores, 12 messages/s | 0.010 cores, 13 messages/s, 36 MiB | Constant. An idle shard costs 0.03 cores, for Raft heartbeats. |
| Idle catalog leader: heartbeats, polls, probes | 264 messages/s | 1,500 messages/s, 0.23 cores | Linear |
| Other idle coordinators: polls | 95 messages/s | 165 messages/s, 0.06 cores | Linear |
| Sequencer, per coordinator under load | 6,300 messages/s | 7,100 through relays; saturated at 20,000 without | Linear in busy shards |
| Open descriptors | Not measured | Storage 200, gateway 1,700, coordinator 1,000 to 2,000 | Gateways times storage nodes in all; idle connections carry nothing |

Witness reports and routing updates were measured with 37 processes on one busy machine. Both grow linearly with the nodes.

| Per node | Storage | Gateway | Coordinator |
|---|---|---|---|
| Witness reports of 23 bytes | 3/s sent while writing, 0.3/s idle | None | 7 µs each |
| Routing deltas of about 1.2 KB, per move | 2.7 received | 5.6 received | 37 sent |
| CPU per move | 1.9 ms | 1.3 ms | 10 ms |

#### 1,000 processes

Build afd6046 ran as 915 storage nodes on 15 machines (6 cores), 80 gateways on 7 (8 cores) and 5 coordinators (3 cores), with
300 shards, 150,000 objects and 3,000 watches. Formation, the split into 300 ranges and the creation of the objects took 30 s in
all. **No request failed**, every check was complete, and none had a violation. No run met the SLO.

| Operations/s | Seconds | Event | Read p50, p99 in ms | Write p99 | Watcher p99 | Result |
|---|---|---|---|---|---|---|
| 21,000 | 20 | | 20, 250 | 280 | 630 | Hosts stole over 2 cores from two machines. |
| 44,000 | 20 | | 22, 80 | 95 | 180 | 58 cores in kshard |
| 44,000 | 60 | One machine cut off: 61 nodes, 60 replicas, 24 leaders | 23, 81 | 110 | 1,100 | Longest read 0.71 s. All replicas were replaced within 31 s, of which 20 s is `dead_node_timeout`. |
| 44,000 | 35 | One gateway machine limited to 30 Mbit/s for 10 s | 27, 8,500 | 87 at the median generator | 115 at the median generator | No election. The median generator's read p99 was 71 ms. Requests took up to 17 s, and the backlog cleared within about 15 s. |
| 87,500 | 15 | | 37, 1,600 | 1,500 | 5,200 | Machines sent 18,000 to 27,000 packets a second, the tunnel's limit. |

Requests to different processes share no packets, so 27 machines cannot carry the reference rates in this layout.

### Faults on separate machines

Builds 49249ee, 642ac90 and f9a9876 ran with 3 coordinators, 9 storage nodes and 2 gateways, each on a one-core machine, and 6 shards. One generator sent 1,500
reads/s and 500 writes/s and held 300 watches, in three runs of 16 minutes in all, while 323 move and split commands
completed. Each run moved every server's clock by up to 8 hours either way, and the generator's by 5 hours six times.

| Fault | Count |
|---|---|
| Kill | 113 |
| Pause | 119 |
| Clock step of 1 to 12 hours, either way | 104 |
| Empty disk | 42 |
| Old disk | 39 |
| Symmetric partition | 35 |
| One-way partition | 20 |
| Power loss: one machine | 12 |
| Power loss: all replicas of a shard | 23 |
| Power loss: all coordinators | 4 |
| Power loss: all servers | 17 |
| **All** | **528** |

There was no violation in 3.9M records, no read failed and no watch expired. The only failed writes were those whose
gateway was lost. The cluster repaired itself without an operator. Disk faults were confined to one zone in each run.

### Limits at 10,000 nodes and 1M writes/s

These are extrapolations, for 3,000 shards, 800 gateways and 6M reads/s. The design as built ends at roughly 1,000 busy
shards on this network.

| Part | Measured | At that size | What would have to change |
|---|---|---|---|
| Sequencer | 100 requests/s per busy shard; about 20,000 per coordinator at most | 300,000/s, three times what five relays carry | A tier of relays outside the coordinators, or ten times more shards per process |
| Catalog leader | 1.5 messages/s and 0.23 millicores per node, on one event loop | 2.3 cores when idle, which one loop cannot supply | Heartbeats and shard probes aggregated by zone |
| Connections | Up to two for each gateway and storage node | 18,000 per gateway, 14M in all, and almost no batching | Gateways that serve only some types, or fewer and larger storage nodes |
| Type-wide watches | Each waits for the slowest of its shards, and makes all of them run rounds. They fell behind at 100,000 writes/s. | 1,000 shards and 300,000 events/s on one stream | Sharded informers; one gateway and one API server cannot decode that |
| Catalog state | Every node holds all of it | 10,000 node records on each of 10,000 nodes | Storage nodes subscribe only to their own shards |
| CPU | 90 cores for 100,000 writes/s with their reads | About 900 cores | Nothing; 450 four-core storage machines would carry it |
| History | 1.3 KB per write and replica | 7 TB for 30 minutes | Nothing, or a shorter retention |
| Revisions | 8 per write, below 2^53 | 35 years | Nothing |

So 1M writes/s is nearer than 10,000 nodes: it needs about 450 shards, which the sequencer can carry. With 360
gateways their requests would hardly share packets, so it also needs a network that is faster than this one.

## Lists and watches

One shared 32-core AMD EPYC VM. The servers had 12 cores and `kshard-bench --strict-revisions --keys-only-snapshots` had 4, with every answer checked. kshard ran as `kshard dev --gateways 2 --balancer=false` with three storage nodes, three replicas and pods on eight shards; etcd 3.7 ran as a single member. Objects average 3 KB, and consecutive pages go to different gateways. Other jobs shared the cores, so each section gives the load average and the share of CPU time that the hypervisor took (steal).

### Large lists

`scenario list --types pods --objects 12000000 --read-rate 3000 --write-rate 1000 --watches 100` with `--memory-limit 6GiB`, and the same with a tenth of the objects.

| | 4M pods | 400,000 pods | Target |
|---|---|---|---|
| All pages of 5,000; load 15, no steal | 23.4, 23.7, 24.0 s | | Under 30 s: met |
| The same; load 13 to 34, steal 1 to 8% | 24.9, 29.2, 29.6, 31.4 s | 2.4, 2.4, 2.7, 3.3 s | **Missed** in one list |
| First page in those lists | 31 to 48 ms | 31 to 76 ms | |
| Last full page | 27 to 40 ms | 27 to 43 ms | Equal to the first: 12 to 20% less at 4M |
| Peak resident memory of a gateway | 324 to 366 MiB | 321 to 342 MiB | |
| Count of the type, 40 a second without a list: median | 5.4, 6.1, 7.4 ms | 4.5 ms | Under 10 ms: met |
| The same, p99; load 13 to 17, steal 0 to 4% | 11.5, 11.7, 20.1 ms | 10.0 ms | **Missed** |

The first row was measured before counts used block summaries in memory (commit 909979b). A count waits for the sequencer and for the slowest of eight shards to close a revision. Point reads, writes and watches stayed within the SLO during every list.

Beside etcd: 1M pods (`--objects 3000000 --read-rate 1000 --write-rate 300 --watches 30`), with **one replica** and `--memory-limit 4GiB`. Three alternating runs; load 9 to 17, no steal.

| | kshard | etcd | Target |
|---|---|---|---|
| `--page-size 500`, all pages | 4.2 to 6.6 s | 283 to 359 s, estimated | 50 times: met, 62 to 69 by run |
| Median page | 1.9 to 2.5 ms | 283 to 359 ms in the first 14 to 17 pages | |
| `--range-stream` | 1.4 to 1.7 s | 4.5 to 5.1 s | 2 times: met, 3.0 |

etcd's paged list was not run to its end. etcd counts the remaining keys for each page, so the estimate takes the mean page as half of an early one. Single `etcdctl` pages at 0, 25, 50, 75 and 100% of the keys took 273, 270, 175, 122 and 51 ms.

On 23 machines under the reference load, 4M pods took 65.5 s in pages of 5,000 (one run; [sizing](#separate-machines) has the hardware). The network there allows 35 to 55 s: the pods are 5 GB as stored, and a gateway machine received 95 to 150 MB/s of list data. Pages of 500 took 17 ms each, or about 140 s for all pods, and up to 36 ms during a storm. A list expires if it outlasts the retained history, so keep `min_retention` above the time of the longest relist.

### Restarts and storms

3,000 watches on 240,000 objects of all 60 types, with `--read-rate 3000 --write-rate 500`; kshard with `--memory-limit 1GiB --min-retention 0`.

`scenario restart --compact-interval 3s --restart-at 10s` drops all watches for 1 s, when the quiet ones are older than the retained history. Load 11 to 13, no steal.

| | kshard, three runs | etcd, one run | Target |
|---|---|---|---|
| Until caught up, p99 | 0.46, 0.51, 0.56 s | 0.56 s | 2 s: met |
| Expired watches | 26, 46, 47 | 2,235 | None: **missed** |

Every watch that expired on kshard was on a single object, and in 118 of the 119 cases that object did not exist (see [expiry](../docs/etcd-api.md#expiry)). Each relists one key.

`scenario storm` makes all watches relist. A second `kshard-bench` process, with 2,000 reads/s, 500 writes/s and 100 watches under another prefix, measures the storm's first second (etcd: two seconds). Four alternating runs; load 13 to 20, steal 0 to 5%.

| | kshard | etcd | Target |
|---|---|---|---|
| Until the last watch has caught up | 2.4, 2.6, 2.2, 1.7 s | 10.2, 8.8, 8.4, 7.8 s | 5 times: **missed**, 3.3 to 4.5 |
| Until 99% have | 1.3 to 1.8 s | 2.6 to 3.5 s | |
| Second client's read p99 | 20, 36, 36, 20 ms | 780 to 982 ms | 25 ms: met without steal, **missed** at 4 to 5% |
| Its write p99 | 21 to 41 ms | 789 to 994 ms | 50 ms: met |
| Its write to watcher, p99 | 25 to 48 ms | 793 to 1,015 ms | 50 ms: met |
| Peak resident memory | Gateway 272 MiB, storage node 838 MiB | 2.3 GiB | 1 GiB a node: met |

The three lists of all pods finish last: each is 160 consecutive pages, which share the gateways with all other lists. The generator's scheduling lag reached 100 ms and more, so it adds to kshard's times. At 30% steal, kshard took 6.7 to 7.8 s, etcd 17 s, and the second client missed the SLO on both. In three of seven storms the checker reported that etcd had sent events after a later progress notification; it found no violation on kshard.

### One watch at 25,000 writes/s

`kshard-bench run --objects 100000 --pod-fraction 0.8 --types pods --api-servers 1 --watches 1 --fan-out --read-rate 0 --write-rate 25000`, which is 160 MB/s of events with previous values. Pods were on eight shards with one replica, on two storage nodes, with `--memory-limit 16GiB`. Servers and generator shared 8 cores; load 27 to 77. A patched transport delayed the gateway's input by 2.5 ms and limited each connection to 150 MB/s. Three runs each.

| Case | Result |
|---|---|
| One shard applies its writes 1 to 2 s late, for 18 s | The watch is 0.8 to 1.8 s behind at the end. Two runs read no history. |
| A storage node is paused for 3 s | Live 3 to 4 s after the pause |
| The watch resumes after 8 s, and the writes stop 5 s later | Complete within 4 s of the last write |
| Replay with the pace disabled and no writes | 112,000 to 121,000 events in the best second |

The last row is the limit of one stream, whose events one thread decompresses and sends in 8.5 µs each. The gateway's network link can be a lower limit. The feeds of this watch carry about 60 MB/s, and a replay at twice the write rate adds 120 MB/s.

### Resuming one namespace

`go -C test test ./lists -run '^$' -bench Resume -benchtime 60x` replays one namespace's changes of 200 bytes through clientv3. One run on 16 cores; load 17 to 41.

| Changes in the namespace | Changes in its type | Mean time |
|---|---|---|
| 100 | 10,000 | 2.5 ms |
| 100 | 100,000 | 1.9 ms |
| 100 | 1,000,000 | 2.4 ms |
| 1,000 | 100,000 | 4.1 ms |
| 10,000 | 100,000 | 70 ms |

The cost does not depend on the size of the type. The last step grows 17 times for 10 times the changes, which has not been profiled.

`go -C test test ./lists` checks resumption, storms, paging under writes, exact counts and the memory limit on real processes.

### Replays through kube-apiserver

| Replay through kube-apiserver 1.34.3 | Updates/s meanwhile | Time | Peak memory, from 240 MiB |
|---|---|---|---|
| 200,000 updates of 3.2 KB pods | 0 | 40 s | 290 MiB |
| The same | 3,700 | 23 s | 353 MiB |
| 100,000 updates of a 1.8 KB custom resource | 1,000 | 34 s | 381 MiB |

These are single runs of `go -C test test ./compare -bench Replay -args -replay-events N -replay-write-rate R`, with `-replay-custom` for the last, on 8 to 14 shared cores. One watch decodes 10 to 13 MiB/s of a custom resource. If its write rate plus the gain is higher, the API server's memory grows by the difference until the replay ends.

A filtered watch that resumes from an old revision also costs CPU time in proportion to the history that it replays: about 0.15 ms for each update of a 3 KB pod, and 0.4 to 0.6 ms for a custom resource of 1.8 KB (kube-apiserver 1.34.3, AMD EPYC, `go -C test test ./compare -bench Replay`). The watch also sees no current event until the replay ends, which at 32 MiB/s takes about 30 s for 150,000 pod updates. If a busy type has filtered watches, list it in `bookmark_prefixes`, which limits each replay to about one `bookmark_interval`.

In one trial without the watch cache, 1,000 per-node pod watches cut sandbox starts from 58 to 12 a second.

## Moves and commands

All processes ran on one 32-core VM that other jobs kept overloaded (load average 35 to 75), so the times are
pessimistic. Run the tests from `test/`.

| Measure | Result | Command |
|---|---|---|
| Write pause of a move, 1,750 requests/s, 3,000 watches, 18 moves | median 11 ms, worst 29 ms | `go test ./moves -v -run TestEvents -count 3` |
| The same at 17,500 requests/s | median 22 ms, worst 57 ms | the same with `KSHARD_TEST_SCALE=0.1` |
| Balancing Zipf load over 8 shards on 24 nodes | busiest shard from about 4 times the mean to 1.11 and 1.20; last move 20 and 21 s after the load began (2 runs) | `go test ./moves -v -run TestBalancer` |
| `kshard status`, 300 shards | 0.05 s; 0.84 s with 75 shards down | `kshard dev --shards 300 --storage-nodes 12` |

The pause is the controller's time from requesting the fence to the activation's reply, logged with each move.

### Commands

One run of `make compare-scenarios`, from the repository's root: 100,000 objects, 4 storage nodes, no other load on the cluster.

| Command | Seconds |
|---|---|
| `status`, `settings`, `balancer off`, `rule list`, `rule clear`, `cancel`, `certs` | 0.02 to 0.08 |
| `shard add` | 0.13 |
| `rule pin leases`, `move events`, `split pods --parts 4` | 0.16, 0.75, 1.2 |
| `shard remove`, `node drain` | 1.6 each |
| `node remove`, directly after the node has stopped | 4.6 |

### Moves under heavy load

A move of 170 to 187 MB with `move_bytes_per_second` at 128 MiB/s, on 14 CPUs shared with other jobs, with 1.25 ms added
to each message between nodes:

| Load | Load average | Copy, s | p99 read, ms | p99 write, ms |
|---|---|---|---|---|
| None | 23 to 34 | 2.7, 2.9, 2.9 | | |
| 45,000 reads/s and 7,500 writes/s | 11 to 18 | 8.0, 9.0, 6.6 | 34, 37, 38 (missed) | 49, 52, 53 (missed twice) |

The next table was measured without added delay, and with a fixed throttle of 32 MiB/s. It has not been repeated with the
throttle that yields to other traffic.

The cluster (`kshard dev --shards 1 --storage-nodes 6 --gateways 2`, then `kshard shard add`) and the generator shared
16 CPUs with other jobs. Every run had 3,000 watches and TTL expiry, and ended with no failed request and no violation.
The p99 window starts with the first move and covers all types. The limits are 25 ms for reads and 50 ms for the others.

| Load | Load average | Copy, s | Pause, ms | p99 read, write, write to watcher, ms |
|---|---|---|---|---|
| Events, then leases, in 45,000 reads/s and 7,500 writes/s | 54 to 65 | 1.9, 1.4 | 16, 20 | 21.8, 31.1, 34.1 |
| | 43 to 49 | 2.0, 1.3 | 23, 16 | 24.9, 31.1, 34.6 |
| | 33 to 37 | 1.9, 1.3 | 14, 18 | 15.5, 20.3, 21.5 |
| The same in 75,000 reads/s and 12,500 writes/s | 30 to 32 | 2.6, 2.2 | 23, 16 | 22.4, 29.2, 34.6 |
| | 22 to 24 | 2.8, 2.2 | 18, 22 | 21.0, 29.5, 32.6 |
| | 23 to 26 | 2.8, 2.4 | 17, 20 | 50.3, 66.8, 69.7 (missed) |
| Events that take 15,000 writes/s, 12 s of history | 40 to 42 | 11.4 | 36 | 54.8, 115, 129 (missed) |
| | 39 to 40 | 10.5 | 34 | 50.1, 82.3, 116 (missed) |
| | 33 to 36 | 9.2 | 35 | 20.2, 34.3, 42.5 |
| The same with 40 s of history (1.2 GiB copied) | 30 to 31 | 25.6 | 24 | 20.8, 111, 125 (missed) |

Three earlier runs at 45,000 reads/s held the limits once. To repeat a row, run `kshard-bench load` with the same
objects, and start `kshard move events --to 2` (then `leases`) when the warm-up ends:

```
kshard-bench run --objects 200000 --scale 0.5 --event-ttl 5s --warmup 12s --duration 6s
kshard-bench run --objects 500000 --types events --write-rate 15000 --read-rate 1000 --event-ttl 5s --warmup 12s --duration 12s
```

## Failover

`go -C test test -run '^$' -bench Failover -benchtime 8x ./faults` reports the slowest write, read or list of one
shard in the 2 s after each of 8 faults. No request failed. The load was 3,000 reads/s and 1,000 writes/s on 8
processes of one 32-core AMD EPYC VM, which other jobs kept at a load average of 10 to 17. The rows of the shard
leader are the worst of three later runs on 12 cores.

| Fault | Median | Maximum | Target |
|---|---|---|---|
| None | 25 ms | 35 ms | |
| Shard leader killed | 57 ms | 66 ms | Under 1 s |
| Shard leader paused | 469 ms | 482 ms | Under 1 s |
| Shard follower paused | 362 ms | 365 ms | |
| Catalog leader killed | 43 ms | 72 ms | Under 50 ms more |
| Other coordinator killed | 34 ms | 52 ms | Under 50 ms more |
| Catalog leader paused | 30 ms | 46 ms | |

A killed process closes its connections, which starts an election at once. A paused process or a lost machine is
noticed after 450 ms, and a list page that was sent to it goes to another replica after 350 ms.

In an emulated cluster of 120 processes, one gateway machine had a quarter of its link for 10 s. No request failed and no
leader changed, the other gateways' read p99 stayed under 70 ms, and its own was normal again 5 s after the link. When all
storage machines were overloaded for 10 s, shards did elect new leaders, and recovered as quickly.
[`emulate_network.py`](../scripts/cluster/emulate_network.py) creates such a network, and
[the journal](congestion.md) has the runs.

Runs of 400 faults with 3 replicas and 320 with 5, at 2,100 requests/s, had no violation in 4.2 million records.

## Backup and restore

One 32-core AMD EPYC virtual machine held all nodes (`kshard dev --memory-limit 4GiB`), the command and the file,
on one disk. Other jobs kept its load average between 33 and 73. The data came from
`kshard-bench load --objects N --value-size S`.

| Objects | Mean value | Cluster | Data | File | `kshard backup` | `kshard restore` |
|---|---|---|---|---|---|---|
| 1M | 3,000 B | 4 shards, 3 replicas | 2.8 GiB | 482 MiB | 12.9, 16.0, 16.2 s | 19.7, 21.0, 21.1 s |
| 10M | 1,000 B | 8 shards, 1 replica | 9.8 GiB | 1.9 GiB | 65, 75 s | 94 s |

The restores of 1M objects had the default `--memory-limit`, and shared 14 cores with other jobs.

Point reads, writes and watches stay within the SLO during a backup of 1M objects. These are alternating 8 s runs of
`kshard-bench run --objects 1000000 --read-rate 12000 --write-rate 2000 --watches 300 --strict-revisions`, with two
gateways. The nodes and the backup had 12 cores and the generator 4, at load averages of 21 to 26. Each backup took
11 to 15 s and covered its whole run.

| p99 in ms, three runs | Read | Write | Write to watcher |
|---|---|---|---|
| SLO | 25 | 50 | 50 |
| No backup | 7, 8, 11 | 8, 8, 15 | 11, 11, 17 |
| During a backup | 12, 14, 15 | 13, 17, 21 | 16, 19, 22 |

While the hypervisor took 27 to 61% of the CPU time, three runs with a backup and three without all missed the SLO.

`kshard restore --to-etcd` took 94 s for 1M objects of 3,000 B, at a load average of 41 to 47.

## Storage costs

CPU time of the whole process per operation, flushes and compactions included, on a 32-core AMD EPYC virtual
machine that other jobs kept fully loaded. Runs differ by up to 50%. Values have 1,024 bytes, a commit has 16
writes, and keys are uniformly distributed over Zipf-distributed namespaces.

```sh
go test ./internal/mvcc -run '^$' -bench LifeCycle -benchtime 1x -keys 300000
```

| CPU-µs | 240,000 keys, all cached | 300,000 keys | 1,200,000 keys |
|---|---|---|---|
| Flags besides `-keys` | `-value-cache-mib 1024 -block-cache-mib 512` | none | `-block-cache-mib 512` |
| Create | 23 | 24 to 36 | 30 |
| Overwrite and its later discard | 25 | 32 to 39 | 47 |
| The same with Zipf-distributed keys | 26 | 28 to 32 | 40 |
| Point read, cached | 1.0 | 0.8 to 0.9 | 0.8 |
| Point read, not cached | 23 | 22 to 26 | 40 |
| Row of a list | 5.9 | 3.9 to 4.1 | 5.8 |
| Stored event with its previous value | 25 | 24 to 27 | 40 |
| Count at the latest revision | 840 | 520 to 740 | 2,000 |

| Operation | Benchmark | Cost |
|---|---|---|
| Count of 4,000,000 keys at the latest revision | `Count -keys 4000000 -value-bytes 16 -batch 256` | 0.6 ms |
| The same at a revision since which every block has changed | the same | 7 to 8 ms; 30 ms for the first call |
| Import | `LifeCycle -keys 1500000 -block-cache-mib 512` | 108,000 versions/s |
| Clearing 1,500,000 keys without a TTL | the same | 6 ms |
| Expiry: finding and deleting one key | `Expiry -keys 300000` | 22 CPU-µs |

## The gRPC server

CPU time of the serving process per point read of 1,500 bytes, kernel included and the shard excluded, with 512 concurrent callers. Each cell is the range of three runs on 4 cores of a 32-core AMD EPYC VM that other processes kept busy.

| Connections | kshard | grpc-go, tuned | grpc-go, defaults |
|---|---|---|---|
| 8 | 9 to 10 µs | 41 to 42 µs | 66 to 72 µs |
| 2,000 | 27 to 33 µs | 114 to 120 µs | 130 to 167 µs |
| 500, mutual TLS | 30 to 36 µs | 86 to 97 µs | |

```sh
go run ./experiments/grpc-front-end -server kshard -connections 2000 -server-cpus 28-31
```

`-server tuned` and `-server stock` select grpc-go, and `-tls-directory DIR` enables TLS.

## The load generator

Single runs on a shared 32-core AMD EPYC VM. The generator had 4 cores and sent point reads of 3 KB values over loopback to a server that stores nothing, with `scenario reads` (open loop: `--read-concurrency 0 --read-rate N --list-fraction 0`).

| Connections | Reads/s | Generator cores | Scheduling lag, p99 |
|---|---|---|---|
| 8 | 395,000, closed loop | 3.8 | |
| 8 | 150,000 | 2.6 | 1.0 ms |
| 160 | 50,000 | 2.6 | 0.6 ms |
| 160 | 150,000 | 3.2 | 5.7 ms |
| 10,020 | 50,000 | 3.0 | 2.1 ms |
| 10,020 | 148,000, saturated | 3.8 | 87 ms |

With thousands of connections each request needs its own system calls, and 4 cores add to the measured tail latency from 50,000 requests/s on. Use more cores or processes there.

`check` took 39 s on 8 cores, with a peak of 3.5 GB, for a synthetic history of 200 million records (10 GB) over 14 million keys.

## Metrics

Recording a call takes 70 to 77 ns with the parsing of its key, plus two reads of the clock
(`go test ./internal/monitoring -bench ObserveCall`, three runs on a busy 32-core AMD EPYC VM). A scrape occupies the
event loop for one pass over the node's replicas and watches. A gateway exports about 21 series for each pair of
operation and resource in use.

## Simulation coverage

This table is from after v0.2.0.

`make simulation-coverage` runs seeds 1 to 300, and fails if they miss one of the mechanisms of large clusters.

| Package | Statements | Package | Statements |
|---|---|---|---|
| `replication` | 91% | `gateway` | 94% |
| `wal` | 84% | `watch` | 93% |
| `shard` | 95% | `shardclient` | 97% |
| `mvcc` | 90% | `pointread` | 99% |
| `sequencer` | 98% | `progress` | 100% |
| `catalog` | 87% | `flowcontrol` | 90% |
| `controller/placement` | 100% | `ingest`, with the gateway's side of backups | 49% |
| `controller/balancer` | 75% | `controller`, with status and the operator commands | 49% |

## bbd6de0 beside v0.4.0

The method is that of [the next comparison](#v050-beside-v040).

| Measure | v0.4.0 | bbd6de0 |
|---|---|---|
| One writer, p50 | 1.47 (1.46 to 1.69) | 1.62 (1.55 to 1.64) |
| Paused | 1.38 (1.38 to 1.63) | 2.36 (2.34 to 2.57) |
| 512 writers, writes/s | 45,900 (45,200 to 46,300) | 44,300 (43,800 to 44,300) |
| Paused | 47,100 (46,700 to 47,400) | 43,800 (42,900 to 45,500) |
| 30,000 reads/s and 5,000 writes/s, write p50 | 6.09 (5.70 to 6.49) | 6.59 (6.23 to 7.14) |
| Paused | 6.23 (6.16 to 6.55) | 7.73 (7.31 to 8.59) |
| CPU-seconds for all six, with the generator | 254 (251 to 259) | 276 (261 to 277) |

## v0.4.0 and v0.5.0

The first two subsections measure v0.5.0. The others measure v0.4.0, unless they name another build. Latencies are in ms, and bold ones miss their target.
No run of kshard had a violation.

### v0.5.0 beside v0.4.0

`kshard dev --shards 8` with 100,000 objects and `kshard-bench` shared an otherwise idle 32-core AMD EPYC VM. 646295f and c888db4 alternated.
The writers and readers are `kshard-bench scenario writes` and `reads`, and the mixed load is `kshard-bench run`. Cells have the median and the range of three runs of 5 s.
"Paused" is with one storage node stopped by SIGSTOP, so that each commit [waits for the witnesses](../docs/architecture.md#replication).

| Measure | v0.4.0 | v0.5.0 |
|---|---|---|
| One writer, p50 | 1.68 (1.61 to 1.83) | 1.68 (1.53 to 1.99) |
| Paused | 1.55 (1.47 to 1.66) | 2.95 (2.70 to 3.23) |
| 512 writers, writes/s | 45,000 (39,700 to 46,800) | 42,300 (41,900 to 44,400) |
| Paused | 43,900 (43,800 to 47,800) | 40,900 (40,300 to 41,400) |
| 30,000 reads/s and 5,000 writes/s, write p50 | 6.26 (5.96 to 6.39) | 6.91 (6.52 to 6.91) |
| Paused | 6.98 (5.83 to 7.08) | 8.72 (8.59 to 8.98) |
| 512 readers, reads/s | 101,000 (96,900 to 104,300) | 93,600 (91,300 to 100,000) |
| CPU-seconds for all seven, with the generator | 335 (324 to 381) | 354 (353 to 355) |

### 12M objects on one machine

Values have 64 bytes on average, so that three replicas fit on a disk of 24 GiB. `kshard dev --shards 10 --gateways 2` and the generator shared 10 cores of a busy
AMD EPYC VM, four of them with other jobs. Each figure is one run.

#### Expired watches

46b2496 ran with the default retention and `--memory-limit 2GiB`. All 3,000 watches were disconnected until a Compact call had taken effect, 30 minutes later. They then
expired, and relisted over 36M objects in pages of 500. The test takes 40 minutes:

```sh
KSHARD_TEST_FULL_SIZE=1 go -C test test -v -timeout 2h -run TestExpiredWatchesRelist ./lists
```

| During the storm | Result |
|---|---|
| Watches | Each relisted once, and no list expired. Half were current after 1.2 s, and the last after 212 s. |
| Load | The offered 5,050 writes/s and 10,000 reads/s, without a failed request. p99 was **130** for writes and **80** for reads. No higher rate was tried. |
| Lists of 4M pods on 8 shards, in 801 pages | Six finished. The first took 104 s, and the third 21 s. |
| Moves of 120,000 leases, and then of 1.2M events | 6 and 31 s |
| Highest resident size, including the fill | Storage nodes 1,716 MiB, gateways 496 and coordinators 422 |
| Check of every list and event | No violation in 123M records |

With objects of 3 KB on [separate machines](#failures-and-maintenance), no run has lasted until the end of a storm.

#### A restart of all nodes

The former `scripts/measure-cold-start.sh warm|cold RATE bin/kshard DATA_DIRECTORY` offers the reference mix, of which a seventh is writes. When warm, 4691bd1 held 210,000 operations/s for 20 s,
and refused reads at 250,000. With `cold`, all nodes start 2 s before 40 s of load, and none of their files is in the page cache.
The generator drops the requests that arrive while 200,000 are open.

| Operations/s | Served per second, in the first 12 s | Dropped by the generator | Refused by kshard | Last failure after | Slowest request |
|---|---|---|---|---|---|
| 120,000 | 28,000 | **22%** | 0 | 16 s | **16 s** |
| 175,000 | 21,000 | **33%** | **52** | 20 s | **22 s** |
| 210,000 | 28,000 | **28%** | 0 | 16 s | **19 s** |

### Separate machines

The cluster has three 2-core coordinators, five 8-core gateway machines and six 8-core storage machines with 12 shards. Every shard has three replicas with
fsync, TLS is off, and settings are the defaults. One [kshard-bench](../docs/testing.md#several-processes) process runs beside each
gateway, and all histories are checked together. The final read-back compares revisions, not values. Lists and watches of events go unchecked
until the last process has read its baseline. Percentiles cover the requests of all processes, rounded up to two digits.
[scripts/cluster](../scripts/cluster/README.md) has the commands.

The machines are Firecracker VMs on shared AMD EPYC hosts, which withheld up to 2 cores of a machine. Their traffic passes through a
user-space tunnel on their own cores, and an idle round trip takes 2 ms. Speeds differ between runs, and processors by up to a factor of 2.
"In all" adds the tunnel and the kernel to kshard's cores. The programs come from `make build`, which uses cgo.

#### The reference load

The five minutes directly after the fill. Each row had its own set of machines, and no request failed.

| Build | Read p50 / p99 | Write | Watcher | Slowest event | Cores in kshard; in all | Packets/s | Moved by the fill and the load |
|---|---|---|---|---|---|---|---|
| v0.4.0 | 10 / 25 | 19 / 49 | 20 / **57** | 250 | 13.6; 21.9 | 36,000 | 0.8 GB, all by the fill |
| v0.3.0 | 11 / **36** | 22 / **60** | 28 / **120** | 1,100 | 22.8; 34.8 | 81,000 | 11.2 GB |
| v0.3.0 | 9 / 20 | 17 / **54** | 21 / **95** | 750 | 22.1; 33.5 | 91,000 | 9.2 GB |
| v0.3.0 | 10 / 24 | 21 / **93** | 28 / **230** | 1,500 | 23.2; 35.7 | 86,000 | 9.2 GB |

CPU use is about 0.6 of v0.3.0's. **v0.4.0 ran only once, and its watchers missed the SLO.** During its first 90 s, a host withheld about 2 cores of
one storage machine. Over the other 210 s, p99 was 23, 37 and 38. [An earlier build](reference-runs.md) alternated with the runs of v0.3.0.
The storage machines' disks had about half of [what this load needs](../docs/deployment.md#disk) for the default retention.

#### Failures and maintenance

One run each, at the reference load unless noted.

| Event | Result |
|---|---|
| A storage machine is killed (earlier build) | p99 of the worst second: writes 290, watchers **320**. Its return 25 s later cost three seconds at up to **380** and **860**, before [catch-up was paced](restarts.md). |
| Rolling restart of the coordinators and storage nodes | No failed request. 13 of 15 intervals of 10 s were within twice the SLO. p99 of the worst: 24, **180** and **1,500**. |
| The full load at once after a restart of all nodes, with an empty page cache | The caches were loaded after **15 to 30 s**. Of 22 s of load, **11% of the reads and 1% of the writes failed**. The histories were not checked together. |
| A gateway is paused for 10 s (1M objects, earlier build) | All its watches are current 8 s later. A link with only a quarter to spare was [only emulated](restarts.md#a-paused-gateway-with-a-quarter-of-its-link-to-spare). |
| The link between two of three zones is cut for 5 minutes (1M objects, half the rates) | One stall: 0.5 s for requests and 1.2 s for events. No failed request and no election. p99 over the run: 21, 40 and 43. |
| Leases and then events move to a new shard (earlier build) | **44 and 49 MB/s**. p99 meanwhile: **27**, **64** and **67**. |
| All 3,000 watches relist at once | The load ended after 110 s. 15 s later, **three watches were still relisting and three were 29 s behind.** That run has no percentiles and no check; an earlier build had a write p99 of **260**. |
| `kshard backup`, without load | 269 s for a file of 6.1 GB, verification included |
| `kshard restore` of that file | 195 s |

#### Other layouts

One run of 30 to 40 s each, with at most 1M objects.

| Layout | Result |
|---|---|
| Mutual TLS | 15.9 cores instead of 14.5, nearly all of the difference in the gateways |
| Two connections per API server, instead of one per type | 13.3 cores instead of 14.5 |
| 8 shards at 32,000 operations/s, keys spread by rules | p99 20, 36 and 42; 197 CPU-µs per operation |
| 32 shards at 128,000 operations/s | p99 21, 40 and **52**; 176 CPU-µs per operation |
| 80 gateways on 16 machines | p99 of a typical second: **27**, **54** and **63**; 23 cores |

### One machine

The cluster of `kshard dev` (three replicas, fsync on, default settings) has 8 cores of an otherwise idle 32-core AMD EPYC VM, one disk and loopback. The
generator has other cores. The builds alternated on fresh data, and cells list three runs.

```sh
taskset -c 0-7 kshard dev --data-dir /tmp/kshard &
taskset -c 12-31 kshard-bench load --objects 500000 --concurrency 1024
taskset -c 12-31 kshard-bench run --objects 500000 --read-rate 34285 --write-rate 5714 --warmup 25s --duration 25s \
  --keys-only-snapshots --strict-revisions --server-pids "$(pgrep -d, -P $!)"
```

| Operations/s | Build | Read p50 / p99 | Write | Watcher | Cores |
|---|---|---|---|---|---|
| 40,000 | v0.4.0 | 3.9 / 6.3, 3.8 / 6.2, 3.8 / 6.1 | 6.2 / 11, 6.0 / 10, 6.1 / 11 | 6.3 / 11, 6.1 / 11, 6.2 / 11 | 3.0, 2.7, 2.9 |
| | v0.3.0 | 2.9 / 6.2, 2.8 / 5.3, 2.9 / 5.5 | 6.7 / **61**, 6.1 / 10, 6.2 / 11 | 7.8 / **63**, 6.2 / 10, 6.3 / 11 | 4.3, 3.5, 3.7 |
| Then 140,000, with `--warmup 5s` | v0.4.0 | 7.0 / 17, 6.7 / 15, 7.4 / 17 | 13 / 25, 12 / 22, 13 / 25 | 14 / 27, 13 / 24, 14 / 28 | 5.0, 4.8, 5.3 |
| | v0.3.0 | 5.8 / **54**, 4.8 / 13, 4.8 / 13 | 13 / **58**, 12 / 23, 12 / 25 | 16 / **80**, 13 / 25, 13 / 28 | 6.2, 5.5, 5.4 |

By the medians, [batching](tick.md) saves 22% of the CPU at the lower rate and 9% at the higher, and adds 1 and 2 ms to a read.

| Measure | v0.4.0 | v0.3.0 | One etcd member |
|---|---|---|---|
| 1,000 readers of one 1 MiB value, reads/s (`make compare-large-value`) | 4,407, 5,157, 5,186 | 2,415, 2,123, 2,418 | 1,438, 3,328, 3,693 |
| One sequential client, reads/s | 2,250, 2,377, 1,768 | 2,145, 2,509, 2,597 | |
| Its writes/s | 729, 725, 556 | 678, 655, 660 | |
| Read p50 at 100 operations/s | 0.70, 0.79, 0.90 | 0.76, 0.65, 0.66 | |
| Write p50 at that rate | 1.81, 1.95, 2.16 | 1.88, 1.63, 1.70 | |

#### Sustained rate

The same commands with `--objects 4000000 --warmup 0s --duration 300s`, directly after the fill. Each row is one run. etcd has [three members](#beside-etcd) and only 1M objects.

| System | Operations/s | Length | Read p50 / p99 | Write | Watcher | Cores |
|---|---|---|---|---|---|---|
| kshard | 120,000 | 5 minutes | 6.3 / 15 | 12 / 24 | 12 / 25 | 4.7 |
| etcd | 8,000 | 5 minutes | 3.4 / **28** | 3.0 / 22 | 3.1 / 26 | 5.3 |
| kshard, afterwards | 60,000 | 17 s | 5.1 / 8.4 | 8.1 / 15 | 8.3 / 15 | 3.0 |
| | 90,000 | 17 s | 5.5 / 9.3 | 8.9 / 16 | 9.2 / 17 | 3.7 |
| | 150,000 | 17 s | 7.2 / 15 | 13 / 23 | 14 / 25 | 5.3 |
| kshard, on new VMs | 130,000 | 290 s | 8.7 / **53** | 15 / **66** | 16 / **92** | 6.0 |
| | 200,000 | 35 s | 18 / **320** | 28 / **580** | 34 / **4,200** | 7.2 |

**The target of 200,000 is missed.** The host supplies memory on demand, so the first VM had written 72 GiB once beforehand. The new VMs had not, and ran
[slightly earlier builds](collector-latency.md#sustained-runs). At 120,000/s, all nodes together allocate 7.1 objects and 5.8 KB per operation.

#### Lists and the relist storm

`scripts/measure-lists.sh SCENARIO PROGRAM DATA_DIRECTORY` gives the servers 16 cores of that machine and the generator the other 16, under 5,000 operations/s.
kshard has two gateways, and pods on 8 shards. The systems alternated. Cells list the runs in seconds; for small pages, the slowest list of each.

| Scenario | Measure | v0.4.0 | v0.3.0 | One etcd member | Target |
|---|---|---|---|---|---|
| `storm` | 3,000 watches on 360,000 objects relist; the last is current after | **3.6, 3.5, 3.0** | 5.1, 2.7, 2.7 | 16.4, 15.6, 15.4 | An eighth of etcd's |
| | Read p99 over 5 s (etcd: 12 s), in ms | **28, 104, 30** | 69, 53, 123 | 398, 514, 340 | 25 |
| | Write p99 | 49, **59**, 42 | 130, 43, 56 | 367, 407, 310 | 50 |
| `small-pages` | 120,000 pods in 800 pages | 1.5, 1.5, 1.3 | 1.5, 1.5, 1.6 | | |
| `large-list` | 4M pods in 800 pages (one run) | **17.0** | 20.8 | | 12 |

By the medians the storm ends 4.5 times as soon as on etcd, and **takes 1.3 times as long as on v0.3.0**. The generator itself lagged by 75 and 100 ms in the two runs
of kshard with a read p99 above 100. etcd kept its data between runs, and the checker reported watch violations in its second.

With [emulated links of 150 MB/s](relist-storm.md#reproduction), 1.8M objects and 0.4 of the reference rates, one storm took 45 s where the links allow 35.
p99 was **30** for reads and 50 for writes. One list alone filled its gateway's link.

#### Beside etcd

`make compare` searches for each system's highest rate in short trials. Its figures are [above](#one-machine).

| | |
|---|---|
| Hardware | All of a system's processes share 8 cores and one disk, over loopback. The generator has other cores. |
| kshard | The cluster of `kshard dev`: three replicas, fsync on. Default settings except `--min-retention 0`, so that it compacts within each trial. |
| etcd | 3.7.4, three members, fsync on, [tuned](baselines.md). It never compacts, which favours it. Split etcd has a second cluster for events and leases. |
| Rate search | Steps of 15%, until a rate misses the SLO twice. One passing trial counts, so sustained rates are lower. |
| Order | Three runs on fresh data, alternating between the systems |

```sh
make tools
make compare GENERATOR_CPUS=20-31 COMPARE_FLAGS="-repeats 3 -duration 10s -warmup 2s \
  -measures idle,peak,latency,curve,fan-out,reads,writes" | tee compare.log
go -C test run ./plot ../latency.svg < compare.log
```

`make compare-wide` measures the other cases once: disturbances, TLS, small and large values, commands, memory and kube-apiserver.

### Heavy clients and overload

`go -C test test ./isolation -v` runs an ordinary client beside 13,000 large, slow, stuck and flooding callers, with `--memory-limit` enforced by
the kernel. Two runs at a time shared 16 cores of a busy machine. No node was killed.

| `--memory-limit`, MiB | 1,024 | 512 | 256 |
|---|---|---|---|
| Runs | 5 | 4 | 9 |
| Highest resident size, MiB | 883 | 460 | 230 |

On four cores beside four busy loops, no leadership moved in 12 runs, and no ordinary call took over 7.7 s. With `-single-process`, all callers saturate
the ordinary client's process, and **a call exceeded its 10 s in 3 of 4 runs**.

`go -C test test ./isolation -run '^$' -bench Overload -benchtime 1x -first-rate 38000 -memory-limit-mib 512` runs a whole cluster on one core, and
offers five times its peak with up to 200,000 open requests. Cells list three runs, with both builds at once on an AMD EPYC VM whose host was contended.

| | v0.4.0 | v0.3.0 |
|---|---|---|
| Operations/s that succeed | 24,800, 15,700, 26,100 | 26,600, 15,600, 23,100 |
| Of the peak; the target is 90% | 123, **87**, 122% | 97, **75**, 115% |
| Refused with `too many requests` | 35,000, 33,000, 38,000 | 73,000, 52,000, 64,000 |
| Other errors | 3,500, 3,200, 2,900 | 10,500, 16,800, 12,400 |
| Until latency is normal on another connection; the target is 2 s | 0.2, 1.2, **3.8** s | 0.0, 0.8, 0.2 s |
| Until the flooding connections have no backlog | **12, 16, 9 s** | **15, 12, 9 s** |

With 2 GiB, [few requests are refused](flow-control.md#overload), and two runs served 100 and 97% of their peak, with backlogs of 6 and 12 s. A third had no result within 85 s.
On a busy VM with 512 MiB, 46b2496 with [the quota for repeated keys](../docs/etcd-api.md#who-is-delayed) had backlogs of **13, 14 and 7 s**. One run with a second core for the gateway had 2 s.

### Import from etcd

One run of v0.3.0's [import](../docs/migration.md#procedure) with 12M keys of 1 B (433 MiB with the keys), on six `kshard node` processes with TLS and 4 shards
of 1 replica. A single etcd 3.7.4 member served kube-apiserver 1.34 and about 90 writes per second, and compacted
every minute. All shared one 32-core AMD EPYC virtual machine at a load average of 70 to 105.

| Step | Time |
|---|---|
| Check, copy and verification, until `ready for the cut-over` | 102, 271 and 205 s |
| **Outage**, from stopping the API server to its first write through kshard | **19.3 s** |
| Of that: the stop, the rest of the quiet period with the finish, and the start | 1.2, 13.9 and 4.2 s |

With a controller manager attached and few objects, v0.4.0's procedure had an outage of 18.1 s. Verification takes 12 CPU-seconds for 1M keys and 52 for 4M.

### Storage costs

At the reference load, the storage engine takes 2.8 cores over all replicas. The table has the CPU time of one replica per operation, flushes and
compactions included, over three runs on an idle 32-core AMD EPYC VM without cgo. A write includes its share of reads, expiry and discard.

```sh
go test ./internal/storage/mvcc -run '^$' -bench Mix -benchtime 1x -keys 2000000 -writes 500000 -history 200000 -value-bytes 1200 -with-previous
go test ./internal/storage/mvcc -run '^$' -bench LifeCycle -benchtime 1x -keys 300000 -value-bytes 1200 -with-previous
```

| Operation | CPU-µs |
|---|---|
| Write of a lease | 13 to 14 |
| Write of an event | 32 to 34 |
| Write of a pod, with 4.4 reads | 19 to 20 |
| The same with half of the pods cached | 44 to 46 |
| Row of a list | 1.4 to 1.6 |
| Stored event with its previous value: cached, not cached | 5.5 to 6.1, 22 to 25 |
| Count of a span: first, repeated | 700 to 940, 3 |
