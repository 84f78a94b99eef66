# v0.1.0 beside etcd and the current version

The tag `v0.1.0` is commit `2163838b53fcc93d0c239d69241691cb8e4c7f27`. "Current" is 701e90c, whose generator drove all
four systems. [docs/performance.md](../docs/performance.md) has the method: 1M objects, 8 server cores, three alternating
runs. To repeat it, build the tag and pass `-systems kshard,v0.1.0=PATH` to `make compare`.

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
