# Measurements beyond the reference mix

## Problem

Tuning for one load can hide a case in which kshard is slower than etcd. `make compare-wide` takes all measures of this
page. [The first survey](#the-first-survey) ran on a quiet machine and found the gaps.
[earlier-figures.md](earlier-figures.md#one-machine) has the repeat on a quiet machine after the fixes.

**Everything before that section ran on 14 cores of the same VM that other jobs kept at a load average of 15 to 50.**
Equal runs differed by up to a factor of two, so only alternating runs and memory sizes are evidence.

## The gaps

| Case, in the first survey | etcd | kshard | Outcome |
|---|---|---|---|
| Hot key through kube-apiserver, per commit | 6.0 ms | 11.2 ms | Fixed: the cause was pacing |
| Restore of 100,000 objects | 0.86 s | 2.04 s | About 20% faster, and still slower than etcd |
| Reads of 1 MiB, 8 clients | 2,106/s | 1,500/s | Profiled, not fixed |
| List of 20 objects of 1 MB through kube-apiserver | 289 ms | 375 ms | Did not reproduce |

### Hot key

My guess was that reads of a key wait for its pending writes. **That was wrong.** A commit through the API server is three
requests in sequence: the client's read, the server's own read, and the Txn. Ten writers make 2,500 to 4,000 requests a second.
That switched on both the gateway's ticks and the [pacing of rounds](pacing.md), and each commit paid for them three times.

I sent the same three requests directly to the etcd API, and removed one suspect at a time from 83e7f11. Five alternating runs:

| Variant | ms per commit |
|---|---|
| Unchanged | 11.4, 10.3, 9.5, 10.6, 12.6 |
| Reads ignore pending writes (unsafe) | 11.3, 12.3, 10.9, 10.2, 12.1 |
| No pacing of rounds | 11.5, 12.1, 11.5, 12.0, 11.7 |
| No gateway ticks | 9.7, 9.5, 9.2, 9.1, 9.3 |
| Neither | 7.1, 8.2, 7.9, 7.0, 8.3 |
| Both, with thresholds 8 times as high | 7.2, 8.1, 7.5, 6.7, 9.4 |
| etcd | 14.3, 10.6, 12.5, 12.7, 9.0 |

The pacers now leave such rates alone. The later figure also includes all other changes between the two commits:

| ms per commit | etcd | 83e7f11 | 0b4e394 |
|---|---|---|---|
| The three requests at the etcd API | 7.8, 7.4, 8.1, 8.8, 7.9 | 9.2, 8.9, 9.0, 9.4, 8.7 | 6.0, 6.2, 6.1, 6.7, 6.2 |
| Through kube-apiserver | 19.3, 9.8, 8.2 | 17.7, 13.6, 12.0 | 11.3, 8.9, 6.3 |

### Restore

A restore of 100,000 objects spent 0.7 s checking the file, 0.7 s on six moves of empty spans, and 2 to 2.5 s copying. Each row adds one
change. Three alternating runs, in seconds:

| Variant | Check | Moves | Total |
|---|---|---|---|
| Before | 0.69, 0.68, 0.73 | 0.75, 0.74, 0.74 | 4.00, 3.88, 3.83 |
| Decompress 8 blocks in parallel | 0.63, 0.52, 0.51 | 0.76, 0.80, 0.77 | 4.25, 4.20, 4.09 |
| The gateway waits for a move, instead of the client retrying after 100 ms | 0.61, 0.59, 0.55 | 0.60, 0.72, 0.50 | 3.74, 3.81, 3.76 |
| Copy from 8 sections of the file in turn, so that all shards work at once | 0.53, 0.47, 0.55 | 0.54, 0.65, 0.50 | 3.55, 3.30, 3.27 |

Alone, the parallel decompression shortened the check and made the total worse; the last change takes it out of the copy.
With 1M objects, 83e7f11 took 26.5, 25.6 and 27.1 s, and 0b4e394 took 21.1, 21.0 and 19.7 s. Its check fell from 5.4 to 3.1 s.

The work remains unequal: etcdutl writes one member's directory offline, and kshard loads three running replicas through their logs.

### Reads of 1 MiB

The gateway's gRPC workers take 81% of its profile, about 1.2 ms a read: 37% is the socket write and 30% Snappy. CPU per read is close to
etcd's. With 8 closed-loop clients the trial measures latency rather than capacity, which explains the idle cores. My guess is that
connections which share one of the 4 workers wait for each other. Neither experiment rose above the noise, so I kept none:

| Reads/s, alternating | etcd | kshard | Variant |
|---|---|---|---|
| One worker per core | 1,003; 1,187; 893; 1,199 | 908; 881; 774; 914 | 847; 802; 1,254; 777 |
| Higher pacing thresholds | 668; 836; 914 | 820; 857; 1,199 | 1,122; 732; 892 |
| The same with 48 clients | 1,107; 1,276; 1,692 | 650; 1,018; 725 | 686; 1,548; 1,104 |

### Lists of 1 MB objects

The survey timed one list. At the etcd API, two sets of 31 alternating lists had medians of 46 and 50 ms for etcd, and 42 and 48 ms for
83e7f11. The other 250 ms or more are the API server's and its client's. The measure now takes the mean of 8 lists.

## Memory under an enforced limit

`make compare-memory`, with one replica: a 1-core storage node with 1.5M objects and `--memory-limit 3GiB`, in a control group of 4 GiB.
Saturated reads and the mix alternate, 10 s each, until the resident size grows by less than 1%. One run each:

| | Pairs of trials | Peak resident | With page cache | Last mix at 7,000/s: p99 of read / write / write to watcher |
|---|---|---|---|---|
| Before | 6 | **3,430 MiB** | 4,096 MiB | 19 / 24 / 24 ms |
| One malloc arena | 2 | 2,365 MiB | 4,096 MiB | 18 / 25 / 25 ms |

The first run exceeded the node's own limit, which the survey's short run had hidden. With cgo, Pebble's block cache is C memory, and glibc's
arenas for each thread fragment it. The release archive is built without cgo, but `make build` uses it. With `--memory-limit 768MiB`, 400,000 objects and
three successive trials of saturated reads, the variants running at once:

| Build | Peak resident after each trial, MiB | Reads/s |
|---|---|---|
| cgo | 755, 796, 829 | 44,872; 32,259; 46,029 |
| **cgo, one arena** | 652, 658, 660 | 44,324; 30,253; 44,601 |
| No cgo | 688, 720, 721 | 43,648; 31,566; 44,377 |

The Go runtime held 358 to 370 MiB in both cgo builds. One arena cost 1 to 6% of the reads here, and gained 1 to 2% in an earlier pair
with `MALLOC_ARENA_MAX=1`. Contention on its lock with many more cores is not measured.

The default of `--memory-limit` also ignored a nested control group of version 1, which 331d91a corrected.

## Tails during disturbances

`make compare-tails`, **far below the peak rates** because of the other jobs. Each cell is p99 / p99.9 in ms. Run 1 has 100,000 objects, and
run 2 has 200,000 and a faster failover (62719d4). Both precede the pacing of flushes and compactions.

| | etcd, 4,000/s | kshard, 20,000/s | etcd, 3,000/s | kshard, 15,000/s |
|---|---|---|---|---|
| Run | 1 | 1 | 2 | 2 |
| Heavy compaction: read | 53 / 83 | 17 / 28 | 99 / 126 | 31 / 43 |
| Write | 52 / 75 | 21 / 28 | 79 / 100 | 43 / 60 |
| Light compaction: read | 39 / 77 | 35 / 46 | 60 / 84 | 37 / 53 |
| Write | 31 / 62 | 45 / 59 | 52 / 73 | 47 / 60 |
| Disk writes, heavy and light, MiB/s | 43, 17 | 215, 144 | 33, 13 | 181, 118 |
| Leader killed: read | 3,020 / 3,272 | 78 / 554 | 1,342 / 1,426 | 24 / 213 |
| Write | 1,862 / 1,980 | 487 / 629 | 54 / 104 | 158 / 279 |
| Failed operations, which the latencies omit | 1,845 | 0 | 1,297 | 0 |
| Snapshot: read | 255 / 281 | 61 / 72 | 380 / 476 | 60 / 71 |
| Write | 259 / 285 | 70 / 78 | 403 / 516 | 78 / 89 |
| Duration, s | 2.3 | 2.1 | 7.1 | 3.0 |

- **Compaction.** Heavy is the quarter of the seconds in which the servers wrote the most to disk. etcd compacts its history in this measure.
  The noise hides any effect on kshard.
- **Kill.** The window is 8 s, and the leader of the leases dies after 1 s.
- **Snapshot.** A server starts on an empty disk, and the window ends when it is a full member. kshard misses the SLO. The throttle of 64 MiB/s
  applies to each shard, so the node fetched four at once; I did not confirm that this is the cause.

## More cases through kube-apiserver

One run of `make compare-kubernetes` beside one of `make compare-kubernetes-tls`, on the same cores. A pair is etcd / kshard.

| Case | Plaintext | Mutual TLS |
|---|---|---|
| 100 B, one client: create, ms | 12.2 / 9.2 | 9.5 / 13.0 |
| Get | 7.7 / 4.6 | 7.3 / 9.6 |
| After a kill and an eviction of the page cache: get | 9.9 / 8.3 | 7.5 / 4.1 |
| List of 1,000 objects | 161 / 126 | 94 / 84 |
| 1,000 Events with a TTL of 5 s: latest deletion after its TTL, s | 0.88 / 0.53 | 2.14 / 0.36 |

No Event expired early. In an earlier TLS run the order of the first two rows was reversed (18.8 / 11.8 and 11.2 / 5.9).

[earlier-figures.md](earlier-figures.md#commands) has the times of the remaining commands. The slowest is `node remove`, at 4.6 s directly
after the node has stopped, against 0.02 s for `etcdctl member remove`, which accepts a running member.

## The first survey

Commit dacd997 on a quiet 32-core AMD EPYC VM. etcd 3.7.4 (three members, `GOGC=800`, batch limit 100) and kshard ran at the same time,
on 8 cores each and one disk. **One run each**, with windows of 2 to 5 s, so small differences mean nothing and p99.9 rests on 5 to 30 requests.

### The etcd API

| Case | etcd | kshard |
|---|---|---|
| **100,000 objects** | | |
| Mix at 7,000/s: read p99 / p99.9, ms | 8.9 / 16.2 | 6.8 / 7.9 |
| Write | 7.6 / 13.0 | 7.5 / 8.7 |
| Write to watcher | 8.7 / 13.4 | 10.9 / 12.4 |
| Cores | 4.7 | 3.3 |
| Hot key, 10 writers: commits/s | 370 | 371 |
| Write p99 / p99.9, ms | 5.8 / 11.6 | 7.0 / 8.8 |
| Namespace churn, 8 clients: writes/s | 1,738 | 1,645 |
| Write p99 / p99.9, ms | 6.7 / 9.6 | 5.6 / 6.7 |
| 50,000 keys expire at once: last event after the deadline, s | 0.88 | 1.06 |
| Slowest other write meanwhile, ms | 315 | 118 |
| Kill all servers and evict the page cache: time to a count of all keys, s | 2.45 | 1.73 |
| Then the mix at 7,000/s: read p99 / p99.9, ms | 7.5 / 16.3 | 7.5 / 8.8 |
| Write | 6.5 / 17.4 | 7.7 / 8.7 |
| **Mutual TLS, 50,000 objects** | | |
| Mix at 7,000/s: read p99 / p99.9, ms | 38 / 49 | 8.1 / 11.3 |
| Write | 27 / 39 | 10.6 / 24.5 |
| Write to watcher | 29 / 37 | 12.5 / 24.3 |
| Saturated reads/s (per core) | 30,518 (3,951) | 166,891 (37,132) |
| Saturated writes/s (per core) | 11,052 (1,568) | 65,973 (9,822) |
| **50,000 values of 100 B** | | |
| Saturated reads/s (per core) | 82,972 (11,775) | 216,821 (68,169) |
| Saturated writes/s (per core) | 17,832 (2,659) | 106,320 (16,472) |
| **200 values of 1 MiB, 8 clients** | | |
| Reads/s (per core) | 2,106 (379) | 1,500 (468) |
| Writes/s (per core) | 182 (47) | 556 (103) |

The host delayed the last three groups by 27 CPU-seconds in all. The cold trial is only partly cold: the generator lists
all keys before it, and the VM's host may cache the disk.

### Commands

100,000 objects, in seconds.

| Command | etcd | kshard |
|---|---|---|
| `status` (`endpoint status`) | 0.02 | 0.04 |
| `backup` (`snapshot save`) | 1.50 | 1.41 |
| `restore` (`snapshot restore`) | 0.86 | 2.04 |
| `import` from that etcd, with a quiet period of 1 s | | 4.31 |
| `balancer off` | | 0.02 |
| `shard add` | | 0.15 |
| `move events` | | 0.69 |
| `split pods --parts 4` | | 0.75 |

### Through kube-apiserver

1.34.3 without the watch cache, ConfigMaps, in ms. A pair is etcd / kshard.

| Objects | Create | Get | Update | List all | Delete all |
|---|---|---|---|---|---|
| 100 of 100 B, one client | 3.6 / 3.0 | 2.5 / 1.8 | 4.9 / 3.9 | 3.9 / 5.6 | 436 / 356 |
| 20 of 1 MB, one client | 36 / 36 | 14 / 15 | 42 / 44 | 289 / 375 | 453 / 435 |
| 1,000 of 3 KB, 64 clients, elapsed time per request | 0.24 / 0.24 | 0.14 / 0.16 | 0.32 / 0.30 | 65 / 45 | 4,003 / 3,917 |

The API server starts in 2.70 / 2.65 s. In three more runs at 021a729 on a busy machine, the ranges of the two stores
overlapped in every case but the hot key.

### Memory

`-objects 1500000 -kshard-flags "--shards 1 --memory-limit 4GiB" -storage-cpus "16 17 18"`: each storage node has one core
and a replica of all objects. The load took 47 s. The mix at 7,000/s for 5 s then had p99 of 8.9 / 9.8 / 11.8 ms, and p99.9
of 16 / 18 / 18 ms. The largest process peaked at **1,940 MiB** resident. No control group enforced the limit, so the page
cache was not bounded, and the run was too short to fill the read caches.
