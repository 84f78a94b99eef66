# Where the storm's time goes on one machine

## Method

`scripts/measure_load.py steady storm` with 4M objects, 150,000 reads/s and 25,000 writes/s, default settings and every answer checked. The 13 nodes have 16 cores of a
32-core Xeon VM, and the generator has the other 16. Cores are sums over those 16: the kernel's share and the functions come from `perf` at 97 Hz, waits for a CPU from
`/proc/PID/task/*/schedstat`, and idle time from `/proc/stat`. The kernel's time is mostly sockets, so it stands for sending. The nodes share the CPUs, so a phase's watches stand for its machines.

| Limit | How it is counted |
|---|---|
| Steady load, 5.5 cores | [The least cost of each step](roofline.md) |
| Read, 2.5 ms; write, 7 ms | Half a tick and a round trip; half a tick of each role, two round trips and a sync |
| Storm, 25 s | [145 CPU-seconds](next-page.md#roofline) on the 5.7 cores that the steady load leaves |

## Before the changes: 238801ee

One run. The host withheld 2.3 of the servers' cores during the steady load, mostly from waking CPUs, and 0.2 to 0.9 during the storm. No request failed, and the check found no violation.

| Phase | Took | Limit | Half; 90%; last | Cores: computing, sending, disk, idle | Threads that wait for a CPU | Why the last were last |
|---|---|---|---|---|---|---|
| Steady load | 10.4 cores | 5.5 | | 7.1, 3.0, 0.3, 5.6 | 5.5 | |
| A read | p50 6.5 ms | 2.5 | p99 21 | | | Flushes, compactions and a collection coincided |
| A write | p50 16 ms | 7 | p99 34 | | | The same |
| Storm: lists | 109 s | 22 | 0.2; 17; 109 s | First 30 s: 10.5, 3.5, 0.1, 1.9 | 33 | More work, in sequence: each of a list's 2,667 pages took 25 to 40 ms, because each hop waited for a CPU |
| Storm: lists and replays | 139 s | 25 | 0.5; 17; 139 s | Seconds 30 to 90: 11.3, 3.3, 0.1, 1.3 | 35 | They listed longest, and so had most to replay |
| A read in the storm | p50 25 ms | 2.5 | p99 102 | | | Waits for a CPU: a replica's answer took 13 ms instead of 1.5 |
| A write in the storm | p50 57 ms | 7 | p99 162 | | | The same: a commit took 23 ms instead of 5 |

| Seconds into the storm | 0 to 30 | 30 to 90 | 90 to 135 |
|---|---|---|---|
| Cores in `mvcc.Store.Scan` | 1.2 | 0.5 | 0.2 |
| Cores in `mvcc.Store.ReadChanges` | 0.1 | 2.3 | 3.2 |

The machine was busy, and its tail is 122 of the 139 s. So:

1. **Give it less to do.** A replayed event costs a replica 23 to 45 µs, and replays take 290 CPU-seconds in all. A listed object costs the servers about 9 µs, twice its limit.
2. **Keep the CPUs below saturation.** At 90% the waits for a CPU delay point requests, and equally each page of the longest lists, which set the end.
