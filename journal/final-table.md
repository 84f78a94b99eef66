# The final table of issue 41: every run

Old is b99bb6da (v0.5.0). The builds alternated on a 32-core VM that ran nothing else, each run on a new cluster with 4M objects,
at 150,000 reads/s and 25,000 writes/s. Both used the new commit's script and generator. Latencies are in ms. "Stolen" is the
cores that the host withheld, and "lag" is the p99 of the generator's scheduling lag and socket lag.

## Storm of 3,000 watches, in pages of 500

New is be5a45c6. The command is `scripts/measure_load.py storm --server BINARY`. Latencies include the 10 s before the storm.
In every run, all 3,000 watches became current, with no failed request, violation or incomplete check.

| Run | Build | Current: p50, p99, last, s | Longest relist, s | Read p50, p99 | Write p50, p99 | Watcher p50, p99 | Cores | Stolen | Lag |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Old | 0.4, 69.3, 260.0 | 186.4 | 17.8, 98.0 | 39.3, 131.1 | 63, 165,356 | 14.7 | 0.0 | 0.89, 3.10 |
| 2 | New | 0.5, 63.6, 85.4 | 75.7 | 36.7, 135.3 | 65.5, 197.1 | 1,468, 65,498 | 14.4 | 0.4 | 2.46, 3.87 |
| 3 | Old | 0.4, 64.2, 221.0 | 171.8 | 16.4, 81.3 | 36.2, 109.6 | 56, 151,398 | 14.6 | 0.0 | 0.93, 2.90 |
| 4 | New | 0.5, 48.3, 62.8 | 57.4 | 26.9, 90.2 | 52.7, 144.7 | 424, 49,392 | 14.5 | 0.0 | 1.17, 2.93 |
| 5 | Old | 0.4, 63.4, 191.2 | 149.2 | 15.6, 79.7 | 35.4, 110.1 | 62, 132,607 | 14.6 | 0.0 | 0.84, 2.56 |
| 6 | New | 0.4, 40.5, 57.2 | 52.7 | 23.6, 81.3 | 47.2, 132.6 | 85, 44,023 | 14.2 | 0.0 | 1.03, 3.10 |

The median storm ends after 63 s instead of 221 s, which misses the target of 45 s. Both builds miss the SLO meanwhile, and the new
one has the higher median latencies and write p99.

## Steady load, a killed node, a move and a cold start

New is b3229687. The command is `scripts/measure_load.py steady kill move cold-start --duration 35 --start-delay 20 --server BINARY`,
so the four scenarios of a run share a cluster, in this order. No run had a violation or an incomplete check, and requests failed
only in the cold start. Three latencies in a cell are those of reads, writes and watchers. `pause` and `list` did not run.

### Steady load, from the first second

| Run | Build | p50 | p99 | p99 of the median second | p99 of the worst second | Cores | Stolen | Lag |
|---|---|---|---|---|---|---|---|---|
| 1 | Old | 8.3, 18.0, 18.6 | 24.8, 44.0, 46.4 | 21, 33, 35 | 65, 70, 79 | 12.6 | 0.6 | 1.10, 2.38 |
| 2 | New | 5.5, 14.1, 14.7 | 13.2, 27.5, 29.0 | 12, 26, 26 | 30, 55, 58 | 11.6 | 0.0 | 0.69, 1.90 |
| 3 | Old | 6.1, 12.8, 13.2 | 15.1, 35.4, 37.5 | 13, 22, 23 | 46, 59, 62 | 12.3 | 0.0 | 0.66, 1.86 |
| 4 | New | 5.7, 14.5, 15.1 | 14.0, 33.3, 35.4 | 13, 25, 27 | 35, 59, 62 | 11.8 | 0.1 | 0.75, 2.03 |
| 5 | Old | 6.4, 13.8, 14.2 | 15.5, 29.6, 31.3 | 13, 24, 25 | 39, 49, 53 | 12.6 | 0.0 | 0.72, 1.88 |
| 6 | New | 5.4, 13.6, 14.2 | 12.8, 28.0, 29.8 | 12, 24, 25 | 31, 59, 57 | 10.8 | 0.0 | 0.70, 1.87 |

### The leader of the pods is killed at second 12 and restarts at second 22

| Run | Build | Longest read, write | p99 while absent | p99 after the restart | Seconds after 12 outside the SLO | Cores | Stolen | Lag |
|---|---|---|---|---|---|---|---|---|
| 1 | Old | 219, 240 | 24, 36, 39 | 66, 120, 150 | 14, 19, 22 to 26, 28, 29, 33 | 13.3 | 0.6 | 1.32, 2.61 |
| 2 | New | 234, 268 | 13, 25, 26 | 19, 35, 37 | None | 12.7 | 0.0 | 0.63, 1.87 |
| 3 | Old | 287, 286 | 19, 30, 31 | 42, 65, 70 | 14, 22 to 25 | 13.2 | 0.0 | 0.63, 2.00 |
| 4 | New | 234, 224 | 16, 30, 32 | 28, 47, 51 | 22, 23, 27 to 29 | 13.5 | 0.1 | 1.11, 2.13 |
| 5 | Old | 236, 249 | 18, 30, 32 | 48, 78, 87 | 14, 18, 22 to 26, 33 | 13.5 | 0.0 | 0.68, 2.16 |
| 6 | New | 147, 161 | 13, 26, 28 | 16, 31, 34 | 33 | 12.5 | 0.0 | 0.61, 2.08 |

### Move of events (1.57 GB) and then leases (0.97 GB)

In every run, the load ended 25 s into the move of events, which took 32 to 39 s. So its rate includes time without load, and leases
moved with no load at all.

| Run | Build | Events, MB/s | p99 during the move of events | Leases, MB/s | Cores | Stolen | Lag |
|---|---|---|---|---|---|---|---|
| 1 | Old | 40 | 100, 270, 270 | 62 | 13.8 | 0.3 | 2.98, 2.95 |
| 2 | New | 48 | 40, 86, 92 | 82 | 13.5 | 0.0 | 0.62, 2.04 |
| 3 | Old | 45 | 46, 180, 180 | 67 | 13.9 | 0.0 | 0.70, 2.39 |
| 4 | New | 42 | 48, 73, 81 | 168 | 13.8 | 0.0 | 1.05, 2.39 |
| 5 | Old | 50 | 58, 260, 260 | 56 | 14.0 | 0.0 | 0.97, 2.29 |
| 6 | New | 47 | 44, 94, 100 | 72 | 13.6 | 0.0 | 0.74, 2.13 |

### Restart of all nodes, with no file in the page cache

Times count from the start of the nodes. "Within the SLO" is the first of 3 consecutive seconds.

| Run | Build | Last failure, s | Within the SLO, s | Failed requests | Failed from 5 s on | p99 from 5 s on | Cores | Stolen | Lag |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Old | 9 | 11 | 657,510 | 418,067 | 6,800, 2,900, 5,000 | 13.1 | 0.1 | 1.58, 2.39 |
| 2 | New | 6 | 9 | 131,837 | 2,357 | 3,000, 330, 330 | 13.0 | 0.0 | 0.81, 2.18 |
| 3 | Old | 8 | 10 | 542,901 | 276,593 | 5,700, 2,100, 3,300 | 12.6 | 0.0 | 0.99, 2.02 |
| 4 | New | 5 | 15 | 51,769 | 0 | 2,800, 300, 1,700 | 12.8 | 0.0 | 1.04, 2.39 |
| 5 | Old | 9 | 11 | 609,244 | 347,052 | 6,300, 2,100, 3,200 | 13.2 | 0.1 | 1.28, 2.44 |
| 6 | New | 5 | 8 | 59,322 | 0 | 2,500, 230, 230 | 12.5 | 0.0 | 0.72, 2.11 |
