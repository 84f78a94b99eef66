# Baselines: etcd, split etcd and kine

## Problem

Every speed target is a ratio to etcd, so a badly tuned etcd would fake a gain.

## Method

`make compare`, on a quiet 32-core AMD EPYC VM over loopback. All of a system's processes share 8 cores. etcd is 3.7.4
with three members, fsync on, `--snapshot-count 100000` and no compaction, which favours it. Latencies are p99 in ms of
read / write / write to watcher. **Every figure is one trial of 5 to 8 s**, and neighbouring trials differ by a factor of
two or more.

## Tuning etcd

Commit 04097ee, 200,000 objects, `GOGC=400` unless stated. The three rows of a group ran at once, on separate cores but one
disk, so compare within a group. The host delayed group 1 by 317 CPU-seconds, and the others by 2 to 42.

| Group | Setting | Load, s | Read p99 at 7,000/s | 14,000/s | 21,000/s |
|---|---|---|---|---|---|
| 1 | none | 21 | 259 | 165 | 1,745 |
| 1 | `GOGC=100` | 23 | 273 | 225 | 6,443 |
| 1 | Leader only | 19 | 248 | 149 | 12,549 |
| 2 | Batch interval 10 ms | 17 | 20 | 162 | 256 |
| 2 | Batch interval 1 s, limit 100,000 | 14 | 29 | 86 | 224 |
| 2 | `GOGC=1600` | 15 | 22 | 110 | 208 |
| 3 | `GOMAXPROCS=3` | 12 | 79 | 190 | 138 |
| 3 | Leader only, batch interval 10 ms | 12 | 57 | 252 | 74 |
| 3 | Batch limit 100 | 18 | 38 | 45 | 149 |
| 4 | 4 clusters: events, leases, pods, the rest | 15 | 86 | 66 | 396 |
| 4 | 2 clusters: events and leases, the rest | 14 | 18 | 49 | 210 |
| 4 | 4 clusters, leaders only | 13 | 87 | 91 | 430 |

No setting meets the SLO at 14,000/s. The defaults of `make compare` are `GOGC=800`, batch limit 100, all members and two
clusters. The evidence is weak: the best of groups 3 and 4, and a `GOGC` between two values that did not differ clearly.
Batch limit 100 slows the bulk load by half, so it probably lowers saturated writes. Ratios of writes per core should
use the highest etcd figure, also from the next table. That combination was not run with 1M objects here.

More clusters do not help on fixed cores: twelve members used 6.5 cores at 5,000 operations/s, and three used 4.2.

## 1M objects

etcd and etcd-split ran at the same time, on separate cores but one disk. kshard ran alone.

| Operations/s | etcd, `GOGC=400` | etcd, `GOGC=800`, batch limit 1,000 | 4 clusters, `GOGC=400` | 2 clusters, `GOGC=800` |
|---|---|---|---|---|
| Commit | 04097ee | dacd997 | 04097ee | dacd997 |
| 4,000 | | 11 / 10 / 9 | | 281 / 242 / 238 |
| 5,000 | 32 / 28 / 25 | | 16 / 12 / 13 | |
| 7,000 | | 26 / 21 / 19 | | 23 / 15 / 15 |
| 10,000 | 30 / 25 / 24 | 64 / 74 / 124 | 90 / 41 / 54 | 58 / 39 / 36 |
| 14,000 | | 203 / 154 / 158 | | 216 / 145 / 149 |
| 15,000 | 352 / 304 / 228 | | 466 / 283 / 361 | |
| 20,000 | 294 / 249 / 232 | | 747 / 474 / 512 | |
| Bulk load, s | 76 | 80 | 87 | 84 |
| Reads/s (per core) | 65,700 (8,871) | | 57,375 (7,334) | |
| Writes/s (per core) | 12,034 (1,669) | | 13,991 (1,825) | |
| Deliveries/s at 2,000 writes/s (per core) | 102,924 (17,269), p99 1,216 ms | | 100,173 (15,298), p99 147 ms | |
| Idle p50 | 1.35 / 2.62 / 2.51 | | 1.47 / 2.61 / 2.65 | |

The highest rate that any etcd held within the SLO was **7,000 operations/s**.

| Operations/s | kshard 04097ee, from 70 s after the load | kshard dacd997, from 10 s after the load |
|---|---|---|
| 7,000 | | 6 / 7 / 10 |
| 15,000 | 5 / 7 / 8 | |
| 30,000 | 9 / 11 / 12 | 17 / 20 / 22 |
| 60,000 | 13 / 15 / 17 | 164 / 209 / 245 |
| 90,000 | 38 / 41 / 47 | 119 / 155 / 183 |
| 120,000 | 45 / 48 / 54 | 700 / 747 / 965 |
| 150,000 | | 1,158 / 2,038 / 4,530 |
| Bulk load, s | 16 | 25 |

The two columns differ in commit, VM and waiting time, and I did not separate these causes. The balancer moves data after
a bulk load and again when the mix starts, which is my guess for the second. In the first, kshard still used 3.2 cores at
140 operations/s, 70 s after the load. On 6fc904a and a busier machine that did not recur: five moves, and idle within 90 s.

Both kshard runs reached my time limit before they printed the saturated, fan-out and idle figures.

## The rate search

It steps by 15%, and ends only when the next rate has missed the SLO twice. The first version ended at the first miss,
which a trial like the 281 ms at 4,000/s above would have turned into the result.

## kine on PostgreSQL

`scripts/measure-kine.sh 100000 1400 3500 7000` at dacd997: kine 0.17.6 and **one** PostgreSQL 15 server without
replication, fsync on, 8 cores, **100,000 objects**, no compaction. A kshard run on other cores shared the disk.

| Load | Result | Checker violations |
|---|---|---|
| 1,400/s | 4 / 7 / 11 | 16 |
| 3,500/s | 4 / 8 / 12 | 232 |
| 7,000/s | 6 / 12 / 17 | 1,483 |
| Saturated reads | 27,228/s | 0 |
| Saturated writes | 9,612/s | 12,999 |

I expected kine to miss the SLO's latencies well below etcd's rate, and so stopped at 7,000/s. It did not, and its limit
is unmeasured. The figures are not comparable with the others, because there is one copy of a tenth of the data, and the
answers fail the check. In a run with 5,000 objects, the violations were `P2-stale-write` (creates of a key that the
history shows as existing), `P2-false-conflict`, `P1-lost-write` and `P1-applied-twice`, and 2,997 of 3,000 watches never
confirmed the final revision. I did not establish whether these are faults of kine or differences from etcd that
kube-apiserver tolerates.
