# Start a storm's long lists a few at a time, and remove the waits of the longest

## Problem

With 4M objects at the reference load, the last of 3,000 watches was current after 181 s or more. The target is 45 s, with other requests within the SLO.
[next-page.md](next-page.md#roofline) has the roofline: 20.6M listed objects, and a chain of 2,667 pages for each list of all pods.

## Method

A build with timers at each queue, and switches that changed every 3 s. *Half size* is `scripts/measure_load.py storm --objects 2000000 --rate-scale 0.5 --gateways 2 --storage-nodes 3 --shards 6`,
with servers and generator on 8 cores each. Its CPU time for each core equals that of the full test, but its chain is half as long. Other jobs used the machine's remaining
16 cores, so read p99 was 10 to 26 ms before the storm. Every finished run was checked, and none had a violation or a failed request.

## Where 57b8de12 waited

Means in ms for a page of the pods. This run had the full test's 13 nodes on 8 cores, with 1M objects, and took 51 s.

| Seconds into the storm | Gateway's admission | Bulk window | Replica's queue | Replica's pacer | Keys/s of the three lists |
|---|---|---|---|---|---|
| 0 to 25 | 20 to 365 | 2 to 144 | 22 to 57 | 19 to 66 | 2,000 to 9,000 |
| 25 to 40 | 0.3 | 1 | 1 | 2 to 8 | 42,000 |

1. **Equal turns.** The longest lists got one turn among a hundred, and ran alone at the end, when CPU was spare.
2. **The pacer.** Waits for a CPU looked like a full link. Each node then measured its baseline at 32 MiB/s for 0.4 s in every 5. Its delayed replies held the windows of
   all gateways, so one node stalled every list.
3. **Replays.** All lists took their snapshot in the first second and ended late, so each watch replayed most of the storm. A replayed event takes a replica as long as five to ten listed objects.

## Changes

| Change | Its own effect, at half size |
|---|---|
| A list with a quarter of the longest one's keys has priority in all four queues | Its wait for admission is 0.1 to 4 ms while the others wait 150 to 700. The pods ended after 18 s, in a storm that lasted over 50. |
| **Other long lists start only while no page waits, shortest first, and take their snapshot then** | About 0.7M replayed events instead of over 1.0M in a storm that had not ended. |
| The pacer measures its baseline only after 0.4 s of congestion | A mean delay of 0.3 to 7 ms in most intervals, instead of 9 to 21 |
| Its sample is the shortest round trip of 100 ms | Under 1 ms in most intervals. With 40 ms, it fell to its minimum rate on a contended machine. **The cost:** on the simulated link, the queue's p99 is 21 ms instead of 9, at the same rate. |
| A replica keeps a buffer for each list, and counts by subtraction | Counts: 0.86 to 0.2 µs for each listed object. The first profile was earlier in its storm. |
| A scan reuses its buffers and allocates all keys at once | Reading a page: 2.4 to 1.6 µs a listed object, of which about 0.3 is from fewer wasted prefetches |
| The bulk window tolerates 12 ms instead of 25, and gives a replay four turns | Not isolated. A fixed window of 1 MiB gave a read p99 of about 28 ms where the old rule gave 38, at the same keys/s. |

A list that waits has no snapshot, so the wait adds nothing to replay and cannot outlast a compaction. [scan-admission.md](scan-admission.md) rejected a limit on active lists, because slow readers would
fill it. This queue has no limit: it looks only at the backlog of scans. Its price is that a first page of a long list can wait 45 s, also if its client reads no second one.

## Results

All runs at half size, in their order. *Before* is the servers' cores and read p99 in the 3 s before the storm. The other percentiles cover the whole run.

| Build | Relists | Before | Last watch, s | Read p99 | Write p99 |
|---|---|---|---|---|---|
| 53fab0de | Pages | 4.8; 26 | 39 | 41 | 79 |
| The same, with a fixed window of 1 MiB | Streams | 4.4; 22 | 35 | 28 | 44 |
| The same, with that window half of the time | Pages | 4.6; 19 | 46 | 45 | 74 |
| 53fab0de | Pages | 5.1 | **Unfinished after 50** | | |
| 68ab3d44, with the pacer at its minimum | Pages | 4.8 | **Unfinished after 55** | | |
| 6db8d60b | Pages | 4.8; 18 | 47 | 59 | 88 |
| 6db8d60b | Streams | 4.3; 14 | 33 | 38 | 57 |

**No run met the SLO.** A listed object still costs about 6.5 µs: 2.4 to scan and verify it, 1.6 to bring it to the gateway, 1.4 to decompress it and 1 to send it. The servers' CPUs were never more than
89% busy, so a storm has about two spare cores at half size, and point requests wait for a CPU from about 80%. Both targets together need a cheaper steady load.

**The only run at full size is no measurement of the targets, and it went badly.** On 6db8d60b, the host withheld 6.3 of the 32 cores, and read p50 was 26 ms before the storm. The last watch was
current after 202 s. 871,790 requests failed, with reads of up to 34 s in the last 40 s of the load; none was a violation. That was not diagnosed. The generator lagged by 294 ms at p99, and the bulk window stayed
at 4 to 11 MB on average instead of its minimum, probably because its baseline rose too. The start of a storm of streams afterwards, with a quieter host, read 410,000 keys/s on 13.7 cores, which would take 50 s.

## A page of 5,000

Every gateway had prefetched every page of a lone list, which multiplied its CPU and the pacer's bytes by four. That guess is removed, and only a regular rotation is still prefetched.
990,000 pods on 8 shards, three gateways and three storage nodes on 8 cores, at 0.3 of the rates:

| Build | Until the first byte, ms | Sending | Whole page |
|---|---|---|---|
| The replica's buffer serves all segments; the old pacer | 51 to 71 | 10 to 13 | 65 to 81 |
| The same without a pacer | 20 to 24 | 12 to 13 | 36 to 38 |
| Also: the transport writes each large reply at once, and the gateway sends each segment as it arrives | 5 to 8 | 10 to 22 | 16 to 29 |

The replica had appended all eight replies to one growing buffer on its loop, for 7 ms. A gRPC message starts with its length, so the first reply now carries the size of the whole page.
The five lists of the last row took 5.7, 5.8, 4.3, 4.1 and 3.2 s; the heaps were still growing in the first ones.

**The target of 12.5 ms is out of reach for this client.** Its one reading thread needs 8 ms for a page, half of it to compare the values. A bare transfer of 15 MB over loopback takes 7 ms with
this machine's default of BBR, and 4 with CUBIC.

## What failed

| Attempt | Result |
|---|---|
| Scans on threads with `SCHED_IDLE` | A scan takes 10 ms instead of 1. Read p99 was 31 to 78 ms against 36 to 97, at 20% fewer keys/s. |
| Also the decompression of pages | Read p99 52 to 150, at a third fewer keys/s. Such a thread holds a Go processor and locks while it waits for a CPU. |
| One scan slot on each node | No lower latency |
| A fixed rate for the lists without priority | At 60 MB/s for each gateway, read p99 was 13 to 16 ms, but the storm would take about twice as long. |
| A fixed number of round trips as the pacer's sample: twelve, or five to eight | A queue of 26 ms on the simulated link; or under 75% of its rate with distant coordinators |
| Starting every list after 30 s | Over half of the long lists then started at once, and read p99 doubled for 5 s. The bound is now 45 s. |

Sharing a scan among lists was not built. Their revisions differ, and it would save only the replica's 2 of about 6.5 µs.
