# Figures of v0.3.0

The manual of v0.3.0 published these measurements; "current" means that release. [docs/performance.md](../docs/performance.md) has today's.

## One machine

The cluster of `kshard dev` (three replicas, fsync on) has 8 cores of an otherwise idle 32-core AMD EPYC VM, one disk and loopback. The current
generator has other cores. Build 851c6c0 (1210c24 with 1M objects) alternated with v0.2.0 on fresh data, and cells list the runs in order.
No run had a violation. A † marks runs in which the host withheld half a core or more.

### The reference mix

Default settings. Latencies are p50 / p99 in ms, and bold ones miss the SLO.

```sh
taskset -c 0-7 kshard dev --data-dir /tmp/kshard &
taskset -c 12-31 kshard-bench load --objects 500000 --concurrency 1024
taskset -c 12-31 kshard-bench run --objects 500000 --read-rate 34285 --write-rate 5714 --warmup 65s --duration 30s \
  --keys-only-snapshots --strict-revisions --server-pids "$(pgrep -d, -P $!)"
```

| 40,000 operations/s | Read | Write | Watcher | Cores |
|---|---|---|---|---|
| Current | 3.0 / 7.2, 2.9 / 5.7, 2.8 / 5.4 | 6.7 / 13, 6.2 / 10, 6.3 / 10 | 7.7 / 15, 7.1 / 14, 7.3 / 14 | 4.8, 3.9, 3.9 |
| v0.2.0 | 5.7 / 10, 5.4 / 9.0, 5.4 / 8.9 | 6.7 / 12, 6.1 / 11, 6.0 / 11 | 7.0 / 13, 6.3 / 11, 6.2 / 11 | 4.3, 3.5, 3.5 |

By the medians, read p50 is 0.53 of v0.2.0's and p99 is 0.63. **CPU use is 11% higher, and watcher p99 24% higher.** Reads through
etcd's client library took up to 0.5 ms longer.

The next trials have 1M objects, 2 s of warmup and 10 s windows, and follow one another directly after the fill. The balancer is probably
still active then: in the runs above it made 9 to 14 moves, all in the first 25 s.

| Operations/s | Build | Read | Write | Watcher | Cores |
|---|---|---|---|---|---|
| 40,000 | Current | 3.1 / 8.4, 3.0 / 7.6, 3.2 / 7.6 | 7.0 / 19, 6.8 / **64**, 7.0 / 13 | 7.3 / 20, 7.1 / **65**, 7.4 / 14 | 4.9, 4.8, 5.3 |
| | v0.2.0 | 5.8 / 11†, 5.5 / 9.8, 5.4 / 8.8 | 7.1 / 15†, 6.4 / 12, 6.2 / 11 | 7.4 / 15†, 6.7 / 12, 6.5 / 11 | 4.1†, 4.4, 3.8 |
| 50,000 | Current | 3.1 / 11, 3.1 / 8.8, 3.3 / 17 | 6.9 / 22, 7.1 / 18, 7.3 / 47 | 7.7 / 25, 8.0 / 20, 8.3 / **51** | 5.0, 5.3, 5.3 |
| | v0.2.0 | 8.1 / **26**†, 5.5 / 9.2, 5.4 / 9.1 | 11 / 30†, 6.4 / 11, 6.2 / 11 | 11 / 31†, 6.7 / 12, 6.5 / 11 | 5.0†, 4.2, 4.2 |
| 140,000 | Current | 7.6 / **85** | 16 / **92** | 21 / **217** | 6.7 |
| | v0.2.0† | 45 / **151** | 57 / **211** | 79 / **1,216** | 6.9 |
| 200,000 | Current | 147 / **3,154** | 296 / **4,329** | 3,674 / **12,482** | 7.2 |
| | v0.2.0†, with 414,031 failed requests | 237 / **8,389** | 365 / **8,053** | 2,349 / **11,945** | 7.2 |

### Other cases

These targets set `--min-retention 0`, so that each trial compacts. Windows last 3 s, and times through kube-apiserver 1.34 are means.
The last three targets ran two at a time, on separate cores but one disk. Their first run of the current build and the first two of v0.2.0 are †.
Bold figures are all worse than v0.2.0's worst.

| Target | Measure | Current | v0.2.0 |
|---|---|---|---|
| `compare-kubernetes` | Get of 100 B, ms | 1.5, 1.8, 1.5 | 1.8, 1.5, 1.8 |
| | Get of 1 MB, ms | 17, 16, 15 | 15, 16, 16 |
| | A hot key, ms per commit | 6.0, 6.9, 6.6 | 6.9, 6.9, 6.7 |
| | List of 100 objects of 100 B, ms | 6.2, 5.3, 4.3 | 4.5, 4.1, 4.2 |
| | List of 1,000 objects of 3 KB, ms | 56, 54, 70 | 56, 51, 56 |
| | The same with cold caches | **78, 81, 98** | 67, 59, 64 |
| `compare-large` | Reads of 1 MiB per second | 1,765, 1,760, 1,569 | 1,807, 1,773, 1,739 |
| | The same per core | **430, 427, 383** | 483, 497, 477 |
| | Writes of 1 MiB per second | 454, 580, 552 | 384, 594, 599 |
| `compare-kubernetes-tls` | Get of 100 B, ms | 1.4, 1.5, 1.6 | 2.4, 1.5, 1.4 |
| | Get of 1 MB, ms | 19, 17, 17 | 31, 17, 14 |
| | A hot key, ms per commit | 5.9, 8.6, 6.3 | 6.5, 8.7, 5.5 |
| | List of 1,000 objects with cold caches, ms | 62, 63, 71 | 96, 76, 80 |
| `compare-small` | Thousand reads of 100 B per second | 280, 317, 311 | 174, 175, 189 |
| | Thousand writes of 100 B per second | 107, 140, 130 | 116, 102, 124 |
| `compare-scenarios` with `-measures idle,hot-key,churn,expiry,restart` | Idle read p50, ms | 0.9, 0.8, 0.8 | 1.3, 1.2, 0.8 |
| | Idle write p50, ms | 2.5, 2.1, 2.2 | 3.3, 2.7, 1.8 |
| | A hot key with 10 writers, commits/s | 283, 467, 454 | 307, 234, 488 |
| | Namespace churn, writes/s | 1,384, 1,837, 1,913 | 1,534, 1,482, 1,692 |
| | Mass expiry: delay of the last event, s | 1.6, 1.5, 1.3 | 1.5, 1.6, 1.5 |
| | Restart of all servers, s | 1.2, 1.2, 1.3 | 1.6, 1.2, 1.3 |
| | Then read p99 with cold caches, ms | 4.8, 4.9, 4.9 | 14, 11, 13 |

### Beside etcd

The current build has not been measured beside etcd on one machine. [Earlier builds](earlier-figures.md) were, by this method.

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

## Separate machines

Every shard has three replicas with fsync, and TLS is off. One [kshard-bench](../docs/testing.md#kshard-bench) process runs beside each
gateway, and all histories are checked together. The final read-back compares revisions, not values. Lists and watches of events go unchecked
until the last process has read its baseline. Percentiles cover the requests of all processes, rounded up to two digits.
[scripts/cluster](../scripts/cluster/README.md) has the commands.

The machines are Firecracker VMs on shared AMD EPYC hosts, which withheld up to 2 cores of a machine. Their traffic passes through a
user-space tunnel on their own cores, and an idle round trip takes 2 ms. Speeds differ between runs, and processors by up to a factor of 2.
The reference cluster has three 2-core coordinators, five 8-core gateway machines and six 8-core storage machines with 12 shards. Latencies
are p50 / p99 in ms. "In all" adds the tunnel and the kernel to kshard's cores. The build is bed701e, and for the failing machine one shortly before it. No run had a failed request or a violation.

### The reference load

12M objects, 150,000 reads/s and 25,000 writes/s on default settings, directly after the fill. One run each, on the same machines.

| Build | Seconds | Read | Write | Watcher | p99 of the median second | Cores in kshard; in all |
|---|---|---|---|---|---|---|
| Current | 300 | 10 / 25 | 23 / **66** | 28 / **170** | 24, 46, 52 | 23.4; 35.1 |
| v0.2.0 | 200 | 17 / **38** | 25 / **56** | 30 / **64** | 36, 53, 58 | 21.8; 31.0 |

**Reads met the SLO, and writes and watchers missed it.** In the first minute the balancer made 24 moves, and write p99 reached 1.8 s.
It then made no more. Over 10-second windows of the remaining time, p99 was 21 to 27 ms for reads, 36 to 68 for writes and 42 to 76 for watchers.

The same rates on 1M objects that were split in advance, in three alternating runs of 30 s:

| Build | Read | Write | Watcher | Cores in kshard |
|---|---|---|---|---|
| Current | 10 / 26, 10 / 27, 11 / 32 | 21 / 45, 19 / 44, 21 / 44 | 28 / 52, 26 / 51, 27 / 50 | 19.4, 19.1, 18.8 |
| v0.2.0 | 15 / 33, 16 / 35, 16 / 39 | 20 / 40, 20 / 41, 20 / 42 | 26 / 51, 27 / 49, 26 / 52 | 19.8, 19.2, 19.2 |

After a restart of all nodes with 12M objects, the full load at once overloaded the cold caches. Read p99 was up to 13 s for 20 s,
and watches were still 23 s behind when the run ended after 40 s.

### A failing machine

One run at the reference rates on 1M objects. Cells are the highest p99 of a single second. Without a fault, the median second had 23, 47 and 54 ms.

| Fault | Read | Write | Watcher | Writes and watchers within 1.5 times normal after |
|---|---|---|---|---|
| Storage machine delayed by 40 ms | 29 | 200 | 200 | 6 s |
| Its disk capped at 60 operations/s | 27 | 780 | 830 | 7 s, apart from one later second at 120 ms for watchers |
| Paused | 36 | 590 | 1,900 | 2 s; its return cost another 2 s at up to 200 ms |
| Killed | 69 | 630 | 730 | 2 s |
| Coordinator delayed by 40 ms | 27 | 58 | 73 | At once |
| Paused | 28 | 51 | 67 | At once |
| Killed | 35 | 54 | 66 | At once |

### Scale-out

Each shard adds a 4-core storage machine, a quarter of a gateway machine, 20,000 objects and 50 watches. The keys were split in advance. One run of 15 s each.

| Shards | Operations/s | Read | Write | Watcher | SLO |
|---|---|---|---|---|---|
| 8 | 40,000 | 9 / 23 | 18 / 36 | 23 / 42 | Met |
| 16 | 64,000 | 10 / 25 | 19 / 43 | 26 / 50 | Met, with no margin |
| 32 | 128,000 | 16 / 39 | 27 / 68 in the median second | 44 / 140 | **Missed**; each gateway sent 11,000 packets/s |

With 80 gateways, [reads go to the leaders](../docs/architecture.md). At 44,000 operations/s their latency was 15 / 46, against v0.2.0's 15 / 41.

## Faults and maintenance

All processes ran on one 32-core AMD EPYC VM that other work kept busy.

| Measure | Result | Method |
|---|---|---|
| A gateway is cut off from all nodes, or from the storage nodes | Unready after 3.1 to 3.5 s; every watch had delivered within 3.7 s | Three gateways, two API servers and kube-controller-manager: `go -C test test -v -run CutOffGateway ./faults` |
| One of six storage nodes is slow | It led nothing after 2.3 to 4.1 s (up to 9 s with the whole machine overloaded), and led again 6.0 to 7.2 s after the fault | 8 runs at 7,000 operations/s (`KSHARD_FAULT_RATE`), as root: `go -C test test -run '^$' -bench SlowNode -benchtime 1x ./faults` |
| The scrub | 3 CPU-seconds over 80 s | One pass over a node's 733 MiB of files, and one comparison of its four replicas |

## Storage costs

CPU time of the whole process per operation, flushes and compactions included, on a 32-core AMD EPYC virtual
machine that other work kept fully loaded, with the files in memory. Ranges are over three runs.

`BenchmarkMix` applies one type's reference load to one replica. A write includes its share of reads, expiry and discard.

```sh
go test ./internal/storage/mvcc -run '^$' -bench Mix -benchtime 1x -keys 3000000 -writes 1000000 -value-bytes 1200 -batch 20 \
  -value-cache-mib 600 -block-cache-mib 400
```

| Replica | CPU-µs per write |
|---|---|
| 30,000 leases | 22 to 24 |
| 300,000 events | 61 to 68 |
| 1,000,000 pods, twice the value cache, with 4.4 reads per write | 84 to 88 |

`BenchmarkLifeCycle` times single operations, with values of 1,024 bytes and 16 writes in a commit.

```sh
go test ./internal/storage/mvcc -run '^$' -bench LifeCycle -benchtime 1x -keys 300000
```

| Operation | CPU-µs |
|---|---|
| Create | 17 to 18 |
| Overwrite and its later discard | 30 to 32 |
| The same with Zipf-distributed keys | 23 to 29 |
| Point read, cached | 0.6 to 0.9 |
| Point read, not cached | 29 to 41 |
| Row of a list, mostly not cached | 5.0 to 8.6 |
| Stored event with its previous value | 31 to 45 |
| Count at the latest revision | 480 to 840 |
| Expiry of one key, from `-bench Expiry` | 13 to 17 |
