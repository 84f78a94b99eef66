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

## After the changes: 413cc6bc

One run on the same VM, with the generator on 10 cores and tests on the last 6. **The host withheld 2.0 of the servers' cores during the storm,** against 0.2 to 0.9 in the first table. No request failed, and the check found no violation.

| Phase | Took | Limit | Half; 90%; last | Cores: computing, sending, disk, idle | Threads that wait for a CPU | Why the last were last |
|---|---|---|---|---|---|---|
| Steady load | 10.0 cores | 5.5 | | 6.7, 3.0, 0.2, 6.0 | 4.6, without coordinators | |
| A read | p50 6.7 ms | 2.5 | p99 22 | | | Not isolated |
| A write | p50 17 ms | 7 | p99 38 | | | Not isolated |
| Storm: lists | 74 s | 22 | 0.2; 21; 74 s | 9.5, 3.3, 0.1, 3.1 | 25, without coordinators | More work, in sequence: 27 ms for each page of all pods. Beside them, lists that had waited 45 s to start. |
| Storm: lists and replays | 83 s | 25 | 0.5; 21; 83 s | Last 9 s: 9.0, 3.2, 0.2, 3.6 | 9 | The three watches of all pods replayed 73 s of writes in 9 |
| A read in the storm | p50 20 ms | 2.5 | p99 95 | | | Waits for a CPU: a replica's answer took 10 ms instead of 1.7 |
| A write in the storm | p50 47 ms | 7 | p99 160 | | | The same: a commit took 21 ms instead of 5 |

The replicas read and encoded 2.6M replayed events in 5.7 CPU-seconds, or **2.2 µs each**, without their verification. That is for history in a leader's memory; [older events](hinted-replay-cost.md) still take about 30.

| Change | Its own gain |
|---|---|
| [History in memory](change-history.md) | 290 CPU-seconds of a storm became 6. Alone it did not end the storm much sooner: 125 s in one run on a contended host. |
| [Paced pages](storm-pacing.md#decision) | 125 to 70 s, and 109 to 81, in single runs that the host disturbed |
| [The order of starts](storm-pacing.md#decision) | No shorter storm; 44% fewer replayed events in one pair |
| [Scans](listed-object-cost.md) and [the path of a page](page-path.md) | About 0.4 and 0.6 µs of 9 for a listed object, in benchmarks only |
| [The steady load](steady-savings.md) | Under 0.1 cores by estimate, which no run resolves |

## Beside v0.6.0

495467d5 and 1898de60 alternated on an idle 32-core AMD EPYC VM, with the generator of 1898de60: `scripts/measure_load.py steady storm --duration 30 --storm-timeout 180`.
The host withheld at most 0.2 cores. No run had a failed request, a violation or an incomplete check. The old build includes neither these changes nor those of [final-table.md](final-table.md), whose be5a45c6 took 57 to 85 s
on another VM of that kind, with 10.8 to 11.8 cores for the steady load. **So this table does not show what the changes since 238801ee gain by themselves.**

| Run | Build | Steady cores | Read p99; longest | Write p99; longest | Storm: 99%; last, s | Longest list, s | Read p50; p99 | Write p50; p99 | Watcher p50 |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Old | 13.1 | 30; 130 | 49; 214 | 215; 266 | 181 | 45; 320 | 100; 400 | 61,000 |
| 2 | New | 11.9 | 16; 55 | 29; 116 | 55; 69 | 62 | 20; 73 | 43; 120 | 52 |
| 3 | Old | 11.9 | 17; 61 | 27; 124 | 184; 221 | 173 | 30; 140 | 68; 210 | 23,000 |
| 4 | New | 12.0 | 15; 48 | 29; 91 | 57; 64 | 63 | 19; 72 | 42; 120 | 51 |
| 5 | Old | 11.8 | 14; 53 | 26; 116 | 151; 174 | 145 | 29; 150 | 63; 230 | 14,000 |
| 6 | New | 12.1 | 17; 109 | 39; 126 | 56; 69 | 67 | 20; 73 | 43; 130 | 54 |

### On 13 server cores

495467d5 and 413cc6bc alternated on another such VM: `scripts/measure_load.py storm --server-cpus 0-12 --storm-timeout 150`. The target is 90 s. No finished run had a failed request or a violation.

| Run | Build | The VM's wait for its host, CPU-seconds | Last watch, s | Read p50; p99 | Write p50; p99 |
|---|---|---|---|---|---|
| 1 | Old | 7 | 230, after the load | 35; 170 | 78; 270 |
| 2 | New | 1 | 74 | 20; 73 | 47; 130 |
| 3 | Old | 1 | 207, after the load | 29; 140 | 66; 230 |
| 4 | New | **948** | **No result within 480 s, with the fill** | | |
| 5 | Old | 7 | 206, after the load | 44; 270 | 99; 380 |
| 6 | New | **186** | **122** | 29; 590 | 59; 450 |

**One of three runs met the target,** the only one that the host left alone. Run 4 left no output, so a hang of kshard is not excluded. A further run on the Xeon VM lost its summary.

The same comparison with 91f6ae7a, on a VM that its host left alone. One request failed, in run 5, and no run had a violation. The load lasted 150 s.

| Run | Build | The VM's wait for its host, CPU-seconds | Last watch, s | Longest list, s | Read p50; p99 | Write p50; p99 |
|---|---|---|---|---|---|---|
| 1 | Old | 3 | 211, after the load | 154 | 38; 210 | 87; 310 |
| 2 | New | 2 | **99** | 87 | 23; 86 | 50; 150 |
| 3 | Old | 3 | 221, after the load | 154 | 45; 250 | 110; 360 |
| 4 | New | 8 | **197, after the load** | 144 | 34; 150 | 73; 260 |
| 5 | Old | 15 | 223, after the load | 161 | 55; 480 | 120; 440 |
| 6 | New | 6 | **160, after the load** | 133 | 33; 150 | 68; 210 |

**No run hung, and none met the target.** The servers used 12.0 to 12.2 cores, about what the steady load alone takes on 16. So the storm gets only what larger batches save, and a slightly slower VM doubles its duration.

### Resumed watches and selector lists

The scripts of [E31](bugs/E31-resumed-watches-fall-behind.md) and [E32](bugs/E32-selector-list-storm-never-ends.md) ran on the Xeon VM, four at a time on 8 cores each, with old and new in turn. New is 413cc6bc.
They check that watches and lists finish, and not their content. E31's last watch arrives at second 10.

| Case | Target | 495467d5 | New |
|---|---|---|---|
| 1,000 watches with label hints are current after, s | 15 | 125, 161 and 206 of them after 120 | **19, 17, 19** |
| 1,000 watches of namespaces, without hints | 15 | 10, 10, 10 | 10, 10, 10 |
| 150 s of selector lists end after, s | 180 | 4, 4 and 3 lists in 240 | 153, 149, 146: all of 284, 275 and 271, with no failed attempt |

[The hinted pass](hinted-replay-cost.md) starts again until the last watch has arrived, and then needs 7 to 9 s. The case without hints does not separate the builds.

### A rolling restart

One run of `scripts/measure_load.py rolling-restart` on 413cc6bc and the Xeon VM, whose host withheld 4.4 of 32 cores. No request failed, and the check found no violation. Times count from the return of a watch's API server.

| Watches | Half; 90%; last, s |
|---|---|
| 1,479 resumed | 0.2; 0.5; 10 |
| 1,521 expired and relisted | 0.2; 5.9; 48 |

Meanwhile p99 was 82 ms for reads and 140 for writes. An earlier run is void, because the disk filled and 538,000 writes were refused.

## After the fixes at the limits

91f6ae7a and a6fbe7e6 alternated on one EPYC VM: `scripts/measure_load.py steady storm --duration 30 --storm-timeout 150`. The latter has the [refusal of overloads](overload-refusal.md), the
[new rules for connections](cpu-shortage.md) and the [reported stalls](reported-stalls.md). No finished run had a failed request or a violation.

| Run | Build | The VM's wait for its host, CPU-seconds | Steady cores | Read p99 | Write p99 | Last watch of the storm, s | Read p99; write p99 meanwhile |
|---|---|---|---|---|---|---|---|
| 1 | Before | **1,733** | Output lost | | | **None 400 s after the start, with the fill** | |
| 2 | After | 85 | 13.2 | 36 | 60 | 105 | 120; 180 |
| 3 | Before | 9 | 12.7 | 18 | 33 | 80 | 85; 140 |
| 4 | After | 4 | 12.8 | 22 | 35 | 81 | 83; 140 |
| 5 | Before | 2 | 12.1 | 45 | 68 | 50 | 47; 77 |
| 6 | After | 1 | 10.8 | 13 | 27 | 51 | 49; 84 |

The VM grew faster throughout, by more than the builds differ. The two valid pairs show no cost. Run 1 is the second storm that did not end on a starved host.

The steady load alone, on another VM, with ffe5c548. That build lacks the gateway's call queue and the detector of starved gateways. No request failed.

| Pair | Cores before; after | Read p99 | Write p99 | Longest request |
|---|---|---|---|---|
| 1 | 11.2; 12.2 | 15; 15 | 27; 30 | 60; 78 |
| 2 | 11.6; 12.0 | 15; 16 | 32; 31 | 67; 100 |
| 3 | 12.0; 11.4 | 17; 16 | 47; **99** | 97; **307** |

The last run missed the SLO, for an unknown reason.

25960d19 and 738661f9 alternated on a third: `scripts/measure_load.py steady storm --duration 30 --storm-timeout 130`. The latter has the fixes of N781 and N970, and that of D12, which was later reverted.
No run had a failed request or a violation.

| Run | Build | The VM's wait for its host, CPU-seconds | Steady cores | p99 of reads, writes and watchers | Longest request | Last watch of the storm, s | Read p50; p99 meanwhile | Write p50; p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | Before | 58 | 12.3 | 19, 34, 37 | 73 | 96 | 25; 110 | 54; 240 |
| 2 | After | 2 | 11.7 | 14, 31, 32 | 92 | 56 | 17; 54 | 37; 97 |
| 3 | Before | 1 | 10.2 | 12, 41, 43 | 117 | 40 | 12; 40 | 27; 73 |
| 4 | After | 55 | 11.1 | 18, 35, 36 | 124 | 52 | 14; 71 | 32; 110 |
| 5 | Before | 57 | 11.1 | 17, **422, 428** | **666** | 79 | 21; 96 | 46; 160 |
| 6 | After | **164** | 11.4 | **208, 287, 315** | **1,121** | 73 | 19; 310 | 41; 370 |

The same build's storm took 40 to 96 s, so these runs cannot separate the builds. Run 6 lost 2.0 cores to its host. Run 5 lost only 0.1 during the steady load, and its stall in seconds 5 to 7 is unexplained.

## A replayed event, beside v0.6.0

495467d5 and 55e76d5f alternated on one EPYC VM: `scripts/measure_replay.py --duration 15`. After 15 s of the reference rates on 1M objects, four watches replay 224,000 events of pods, all with the same digest.

| Build | A replica's µs for an event: reading, verifying and encoding |
|---|---|
| 495467d5 | 6.2, 6.9, 6.4 |
| 55e76d5f | 1.5, 1.4, 1.5 |

The target of 3 µs holds for history in a leader's memory. This store is small and at rest, so its seeks are cheaper than those of a storm, where 495467d5 took 30 to 45.

The first method subtracted the nodes' CPU time at rest, and gave -68 to 66 µs. A replay is paced to 33 s, in which the resting nodes used 8 to 10 CPU-seconds, and the replay itself under 0.4.

## A list of 4M pods, beside v0.6.0

The same builds, on another such VM and at the reference rates: `scripts/measure_load.py list --objects 4040405 --pod-fraction 0.99 --pod-shards 8 --duration 70 --run-flags='--list-at 5s'`. No run had a failed request or a violation.

| Run | Build | Cores that the host withheld | List of 800 pages, s | Read p99 | Write p99 |
|---|---|---|---|---|---|
| 1 | Old | 0.1 | 29.6 | 44 | 106 |
| 2 | New | **4.7** | 51.3 | 121 | 177 |
| 3 | Old | **4.1** | None within 65 | 101 | 138 |
| 4 | New | **4.3** | 44.4 | 82 | 113 |
| 5 | Old | **2.2** | 48.4 | 74 | 110 |
| 6 | New | 0.0 | 21.6 and 22.3 | 19 | 33 |

The host's share varied more than the builds differ, so only runs 1 and 6 compare. The target of 10 s is missed: a page of 5,000 pods takes 27 ms, and the pages are sequential.

## What stands in the way

| Target | Obstacle | Measurement | Next step |
|---|---|---|---|
| A storm of 45 s | Spare CPU | 21M objects at about 8 µs are 170 CPU-seconds. The steady load takes 10 to 12 cores, and [these VMs use at most 14.6 of 16](storm-pacing.md#cpus-idle-beside-waiting-threads). That leaves 40 to 65 s before any replay. | An ordered index in the value cache (1.5 µs an object); [LZ4](page-path.md) (0.8 µs); one scan for concurrent lists of a range |
| The SLO meanwhile | Lists and point requests wait in the same run queues | Read p99 [passes 25 ms](storm-pacing.md#what-lists-cost-point-requests) at 80% of the cores, where the storm would take over 100 s | The same savings. A lower thread priority failed. |
| 8 cores | No function dominates | The kernel takes 3.0 cores, decompression 0.6 and misses of the cache 0.45 | [A larger cache](steady-savings.md#why-reads-miss-the-version-cache), and LZ4 |
| A longest request of 100 ms | Unknown | 91, 116 and 126 ms. The worst seconds were the first, and scattered later ones. | [Pace the drains](steady-savings.md#the-stall-after-a-fill) |

The lone list of 4M pods and the rate of moves got no work of their own.
