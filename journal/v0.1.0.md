# v0.1.0 beside etcd and the current version

The tag `v0.1.0` is commit `2163838b53fcc93d0c239d69241691cb8e4c7f27`. [earlier-figures.md](earlier-figures.md#one-machine) has the
method: 1M objects, 8 server cores, three alternating runs. To repeat it, build the tag and pass `-systems kshard,v0.1.0=PATH`
to `make compare`.

## Against ac08cbf

| Measure; runs 1, 2 and 3 | v0.1.0 | ac08cbf |
|---|---|---|
| Operations/s within the SLO | 52,174; 69,000; 60,000 | 138,862; 120,750; 138,862 |
| CPU-µs per operation at that rate | 131; 97; 111 | 48; 52; 45 |
| At 7,000, 3,026 and 5,292/s: cores | 5.5; 3.5; 4.9 | 2.8; 2.7; 2.9 |
| Read p99, ms | 5.8; 4.2; 5.0 | 8.5; 6.8; 6.6 |
| Write p99, ms | 7.9; 5.9; 8.3 | 12.5; 10.7; 9.4 |
| Write to watcher p99, ms | 10.4; 9.1; 10.3 | 13.6; 12.4; 10.2 |

The highest rate is 2.3 times that of v0.1.0. **At low rates the tail is 1 to 5 ms worse**, for 23 to 49% less CPU. I did not
isolate the cause. That trial follows the search, which leaves ac08cbf about twice as many events to expire and versions to discard.
Discard steps also travel with writes now, whose replies wait for both. At 9,000/s and without an overload before it, the p99s were 6.1, 7.8
and 7.8 ms.

## Against 701e90c

"Current" below is 701e90c. Its generator drove all four systems, with 8 s windows and only 3.6 watch deliveries per write.

| Measure; runs 1, 2 and 3 | v0.1.0 | Current | etcd 3.7.4 | Split etcd |
|---|---|---|---|---|
| Operations/s within the SLO | 53,231; 61,215; 70,398 | 60,000; 91,252; 69,000 | 8,050; 10,646; 9,257 | 10,646; 9,257; 10,646 |
| Median, relative to split etcd | 5.8 | 6.5 | 0.87 | 1 |
| Cores at that rate | 6.5; 6.6; 6.8 | 5.3; 6.3; 5.5 | 5.2; 5.5; 5.3 | 6.5; 6.4; 6.6 |
| CPU-µs per operation at that rate | 122; 108; 96 | 88; 69; 80 | 640; 516; 576 | 611; 692; 615 |
| At 7,000/s: cores | 5.8; 5.5; 5.6 | 3.3; 3.7; 3.6 | 4.7; 5.2; 5.1 | 6.2; 6.0; 6.0 |
| Read p99, ms | 8.9; 9.4; 7.9 | 6.4; 6.6; 6.5 | 6.5; 27.4; 34.3 | 8.7; 7.2; 6.8 |
| Write p99, ms | 12.3; 11.9; 10.9 | 7.3; 7.8; 7.5 | 5.6; 20.5; 27.9 | 8.0; 6.5; 6.6 |
| Write to watcher p99, ms | 14.0; 13.0; 12.3 | 10.0; 9.7; 10.6 | 5.3; 19.5; 21.2 | 7.8; 6.4; 6.9 |
| Bulk load, s | 20; 21; 20 | 21; 22; 21 | 94; 88; 98 | 93; 87; 95 |

**A gain in the highest rate is not established.** The current median is 13% higher, which is less than one step of the
search and inside v0.1.0's range.

The gains outside that range are in CPU and latency. The current version uses 26% less CPU per operation at its highest
rate, and 35% less at 7,000/s. There its p99 is 27% lower for reads, 37% for writes and 24% from write to watcher.

The order may favour v0.1.0. The current version was measured from 45 s after its bulk load, when it still used 2.3 cores
at 140 operations/s. v0.1.0 was measured from 3 to 4 minutes after its load, and its search began at 35,000/s instead of
60,000/s, which gave its caches more trials to fill.

Not measured for v0.1.0: saturated reads and writes, fan-out, and idle latency.
