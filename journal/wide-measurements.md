# Measurements beyond the reference mix

## Problem

Tuning for one load can hide a case in which kshard is slower than etcd.

## Method

`make compare` with other `-measures`, at commit dacd997 on a quiet 32-core AMD EPYC VM. etcd 3.7.4 (three members,
`GOGC=800`, batch limit 100) and kshard ran at the same time, on 8 cores each and one disk. **One run each**, with windows
of 2 to 5 s, so small differences mean nothing and p99.9 rests on 5 to 30 requests.

## Where kshard is slower, worst first

| Case | etcd | kshard | Remark |
|---|---|---|---|
| Restore of 100,000 objects | 0.86 s | 2.04 s | Unequal work: etcdutl writes one member's directory offline, and kshard loads three running replicas. |
| Hot key through kube-apiserver, per commit | 6.0 ms | 11.2 ms | Repeats: 5.5, 4.3, 4.7 against 8.5, 9.0, 9.1 at 021a729 on a busy machine. |
| Saturated reads of 1 MiB | 2,106/s | 1,500/s | kshard used 3.2 of its 8 cores, and etcd 5.6. Eight clients, and one gateway against three members. |
| Write to watcher p99 at 7,000/s | 8.7 ms | 10.9 ms | |

None is fixed. The hot key is the real gap. At the etcd API, where a failed Txn returns the current value, both stores
commit 370 times a second. Through the API server each attempt also makes two reads, so my guess is that reads of a key
wait for its pending writes. I did not confirm that.

## The etcd API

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

## Commands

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

Not timed: `certs`, `cancel`, `rule`, `settings`, `shard remove`, `node drain` and `node remove`.

## Through kube-apiserver

1.34.3 without the watch cache, ConfigMaps, in ms. A pair is etcd / kshard.

| Objects | Create | Get | Update | List all | Delete all |
|---|---|---|---|---|---|
| 100 of 100 B, one client | 3.6 / 3.0 | 2.5 / 1.8 | 4.9 / 3.9 | 3.9 / 5.6 | 436 / 356 |
| 20 of 1 MB, one client | 36 / 36 | 14 / 15 | 42 / 44 | 289 / 375 | 453 / 435 |
| 1,000 of 3 KB, 64 clients, elapsed time per request | 0.24 / 0.24 | 0.14 / 0.16 | 0.32 / 0.30 | 65 / 45 | 4,003 / 3,917 |

The API server starts in 2.70 / 2.65 s. In three more runs at 021a729 on a busy machine, the ranges of the two stores
overlapped in every case but the hot key. TLS, expiry and cold caches were not measured through the API server.

## Memory

`-objects 1500000 -kshard-flags "--shards 1 --memory-limit 4GiB" -storage-cpus "16 17 18"`: each storage node has one core
and a replica of all objects. The load took 47 s. The mix at 7,000/s for 5 s then had p99 of 8.9 / 9.8 / 11.8 ms, and p99.9
of 16 / 18 / 18 ms. The largest process peaked at **1,940 MiB** resident. No control group enforced the limit, so the page
cache was not bounded, and the run was too short to fill the read caches.

Not measured: p99.9 during a snapshot, or during a leader's death at the peak rate.
