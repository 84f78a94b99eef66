# fc603714 beside v0.1.0, v0.5.0 and etcd

## Method

One 32-core AMD EPYC VM, loopback, three replicas and fsync. **Other jobs kept CPUs 0 to 14 busy and shared the disk**, with a load that varied.
v0.1.0 and etcd held about half of [their rates on a quiet machine](v0.1.0.md), so compare only within this file. The `kshard-bench` of fc603714 drove every server
and checked every answer. No run had a violation or a failed request. Latencies are p50 / p99 in ms.

## The highest rate within the SLO

The systems ran once each, in the order of the table, on new data. Each ladder began 10 s after the fill, went down after a miss and up after a pass,
and ended at a time limit. `RATE` is split into six reads to one write, and `TRIAL` counts from 1.

```sh
taskset -c 16-23 kshard dev --data-dir DATA --listen 127.0.0.1:23790 --min-retention 0 --memory-limit 8GiB
# Or three members of etcd 3.7.4, each with its name, directory and URLs:
GOGC=800 taskset -c 16-23 etcd --quota-backend-bytes 68719476736 --snapshot-count 100000 --backend-batch-limit 100 \
  --log-level error --warning-apply-duration 1m --warning-unary-request-duration 1m

taskset -c 24-31 kshard-bench load --endpoints ENDPOINTS --objects 1000000 --concurrency 1024 --connections-per-server 2
TMPDIR=/dev/shm taskset -c 24-31 kshard-bench run --endpoints ENDPOINTS --objects 1000000 --read-rate $((RATE*6/7)) --write-rate $((RATE/7)) \
  --warmup 5s --duration 20s --seed TRIAL --keys-only-snapshots --server-pids PIDS --output json \
  --strict-revisions --compact-interval 7s --external-compaction   # for etcd, this line is --compact-interval 0
```

| System; fill | Operations/s | Read | Write | Watcher | Cores | SLO |
|---|---|---|---|---|---|---|
| fc603714; 18 s | 120,000 | 10.0 / 37.7 | 18.1 / 44.8 | 19.3 / 48.2 | 5.2 | Missed |
| | 100,000 | 10.1 / 38.0 | 17.6 / 49.3 | 18.6 / 55.3 | 5.5 | Missed |
| | 83,333 | 7.7 / 29.4 | 13.2 / 39.3 | 13.8 / 46.7 | 5.4 | Missed |
| | 69,444 | 5.5 / 11.9 | 8.5 / 18.0 | 8.7 / 18.7 | 4.2 | Met |
| | **83,332** | 5.4 / 12.1 | 7.8 / 17.8 | 8.2 / 18.9 | 4.4 | Met |
| v0.1.0 (2163838); 20 s | 48,000 | 13.2 / 42.2 | 19.0 / 62.7 | 20.8 / 91.2 | 7.3 | Missed |
| | 40,000 | 10.1 / 36.4 | 13.5 / 45.9 | 17.2 / 58.2 | 7.1 | Missed |
| | 33,333 | 6.2 / 25.03 | 8.1 / 32.1 | 9.8 / 40.4 | 6.7 | Missed |
| | **27,777** | 5.7 / 21.4 | 7.5 / 27.7 | 9.6 / 33.8 | 6.7 | Met |
| etcd; 83 s | 7,000 | 3.5 / 50.9 | 3.2 / 40.9 | 3.1 / 55.1 | 5.4 | Missed |
| | 5,600 | 3.4 / 151 | 3.3 / 108 | 3.3 / 110 | 5.1 | Missed |
| | 4,480 | 2.7 / 224 | 2.9 / 195 | 2.9 / 194 | 4.9 | Missed |
| | **3,584** | 2.1 / 13.8 | 2.5 / 11.9 | 2.5 / 12.3 | 4.6 | Met |
| | 4,480 | 2.8 / 25.03 | 3.1 / 20.4 | 3.0 / 21.0 | 5.1 | Missed |

fc603714 held 3.0 times the rate of v0.1.0 and 23 times that of etcd. Each of those missed its next step by 0.03 ms. Against those steps, the ratios are **2.5 and 19**,
which are the safer figures. fc603714 missed its own highest rate once, and its ladder ended on a pass, so its limit is uncertain in both directions.
A ladder that goes down cannot separate the rate from the time since the fill.

## A list of 4M pods on 8 shards

Each run filled a new store of 19 to 21 GB. To stay within 50 GB of memory, the nodes had a limit below their default, and the script's `TOUCHED_BYTES_PER_OBJECT` was 10,000.

```sh
scripts/measure_load.py list --objects 4040405 --pod-fraction 0.99 --pod-shards 8 --rate-scale SCALE --duration SECONDS --server PROGRAM \
  --server-cpus 15-24 --generator-cpus 25-31 --server-flags='--memory-limit 5GiB' --run-flags='--list-at 5s'
```

| Build, in the order run | Scale; seconds | Fill, s | List of 800 pages | Read | Write | Watcher | Read in the 5 s before the list | Cores; withheld |
|---|---|---|---|---|---|---|---|---|
| fc603714 | 0.4; 35 | 76 | 228 pages in 30 s | 38 / 157 | 73 / 255 | 82 / 304 | 24 / 120 | 7.6; 3.4 |
| fc603714 | 0.2; 35 | 82 | 528 pages in 30 s | 15 / 62 | 29 / 90 | 32 / 97 | 17 / 75 | 8.0; 0.3 |
| v0.5.0 | 0.2; 60 | 72 | 54.6 s | 8.4 / 41 | 22 / 72 | 24 / 80 | 7 / 30 | 8.6; 0.1 |
| fc603714 | 0.2; 60 | 96 | 45.1 s | 16 / 64 | 32 / 89 | 35 / 93 | 17 / 79 | 7.9; 0.5 |
| v0.5.0 | 0.2; 60 | 73 | 780 pages in 55 s | 9.0 / 45 | 24 / 75 | 27 / 83 | 8 / 29 | 8.6; 0.4 |
| v0.5.0 | 0.2; 60 | 72 | 791 pages in 55 s | 8.6 / 44 | 22 / 80 | 25 / 90 | 8 / 35 | 8.7; 0.0 |

**The target of 10 s is missed, and no run met the SLO, even before its list.** I expected 10 cores to carry a scale of 0.4, and they did not carry 0.2. That run used the time
of the third run of fc603714, so the builds did not alternate three times. Only one list of each build completed.

At 0.2, fc603714 lists 17.6 and 17.7 pages/s, and v0.5.0 14.2 to 14.7. **But the reads of fc603714 take 1.8 times as long at the median, and 1.4 times at p99.** Before the list, both are over twice as long.
It also uses 0.6 fewer cores, so my guess is its lengthening tick. That is not isolated. One run without the lengthening is invalid, because 17 simulations shared its CPUs:
its generator lagged by 133 ms, and reads took 78 / 518.

## One value of 1 MiB

```sh
make compare-large-value GENERATOR_CPUS=24-31 COMPARE_FLAGS='-server-cpus 16-23 -repeats 3 -settle-timeout 3s'
```

In three alternating runs of 3 s, 1,000 clients read 4,013, 4,871 and 3,892 values/s from fc603714, and 2,417, 3,773 and 4,014 from the leader of three etcd members. The ranges overlap.

The relist of 3,000 watches was not measured.
