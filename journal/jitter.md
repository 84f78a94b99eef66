# Six coordinators on a network with jitter

## Problem

On 24 separate machines, 57b8de12 had medians of 15 to 20 ms for reads, 29 to 42 for writes and 40 to 56 for watchers. A bare round trip took 2 to 3 ms
(p99 6 to 16), and the hosts withheld 10 to 15% of most machines' CPU. A read waited 4 ms for its replica, but 10 ms or more for the sequencer.

## The model

`kshard-sim scale` adds a log-normal delay to each packet, and pauses each loop for log-normal times with a mean of 2 ms. The kernel of the test machine has no netem,
so **all figures below are simulated**. Latencies are in ms, and runs last 10 s.

```sh
kshard-sim scale --charge-coordinators=false --shards 12 --storage-nodes 12 --gateways 6 --wide-shards 4 --round-trip 1ms --jitter 1.8ms --disk-delay 1.2ms \
  run:1 split namespace-watches:3000 wide-watches:6 run:1 pause:1:24:12 pause:1:6:22 pause:4:1:55 load:30000:10000 run:1 measure:10
```

| Mean stage | Read: replica | Read: sequencer | Round: queue | Round: sequencer | Round: commit |
|---|---|---|---|---|---|
| Separate machines, range of the nodes | 3.8 to 6.5 | 10 to 17 | 5.3 to 12 | 6.6 to 13 | 7.4 to 13 |
| The model | 4.1 | 8.2 | 6.5 | 8.1 | 8.6 |

A write also takes half a tick and two hops. The model is kinder than those machines. It lacks their stalls of 100 ms and more, which set their p99,
and its watchers trail writes by 6 ms instead of 15. That difference is unexplained.

## Cause

An allocation took the M-th lowest offer and needed M counters at or above it. Of six different offers, only three are at or above the fourth. So every write waited
for the slowest member or the hedge delay, and then took a second round trip anyway. So did every read that met different counters.

The choice only has to overlap each majority, for which the third lowest offer suffices. Nothing changes for an odd number of members.

| Seeds 1 to 3; each row adds to the one above | Sequencer, mean for reads | Read p50; p99 | Write | Type-wide watcher | Packets/s from a coordinator |
|---|---|---|---|---|---|
| Before | 8.1 to 8.3 | 10.5; 21.5 to 21.9 | 26.5; 46 to 47 | 32; 53 to 57 | 4,300 |
| The third lowest offer, written back to all members | 6.4 to 6.6 | 9; 19 to 20 | 24.5; 43 to 44 | 28.5; 49 to 52 | 4,600 |
| Written back only to low offers, and at once while a member is suspected | 6.2 to 6.3 | 8.5; 19 to 19.5 | 24; 42 to 44 | 28.5; 49 to 51 | 4,550 |
| The same with three coordinators | 5.5 to 5.7 | 8; 19.5 to 21 | 23.5; 45 to 46 | 27.5; 50 to 52 | 4,300 |

A write-back to members that have not answered loads the slowest one, which is in every quorum while a zone is down. By itself, omitting it saved 7% of the packets
and no time. Writing back at once saved 0.3 ms, for 8% more packets. A review found that three reachable members of six let allocations accumulate; the next one now waits for a majority.

## Not kept

Single runs against the second row. Their p99 varies by about 2 ms, and that of watchers by 5.

| Option | Gain | Verdict |
|---|---|---|
| Reads without a write-back (unsafe, as a limit) | Read 9; 19.7 to 7; 18 | A later read could report a lower revision. See below. |
| A shard's next allocation starts during the write-back (`experiments/overlapping-allocations.patch`) | Queue 5.0 to 3.2, but write only 24.5; 43.6 to 23.5; 42.5 | More rounds, and a second state of the pipeline, for 1 ms |
| Watches take their bounds from the first majority, which needs no write-back | Watcher p50 30.2 to 29.5, at 1,500 writes/s | p99 went from 57.5 to 52, which is within the noise |
| More pending bounds for a feed; a longer prefetch | None | |
| Commits ask the witnesses at once, or after 2 ms | Commit 8.7 to 8.5 or 8.6 | 27% more packets on the coordinators |
| Commits without witnesses (unsafe, as a limit) | Commit 8.7 to 6.4 | The price of the protection against rollbacks |

**A read cannot always take one round trip to a majority.** Its revision must be at or above that of every completed read, and one high counter does not show whether some read
has returned it. Two designs were considered and not built:

- Gateways propose a common floor for each tick, so that the replies are equal. That fails whenever writes overtake the read, which is the tail.
- The write-back runs beside the replication of the entry. A new leader would then need the sequencer before it could commit anything.

## 1,000 nodes with a zone down

The guess that the second round trip causes [that miss](coordinator-loop.md) was wrong. Both builds ran at the same time, on one core each. Cells are the p99 of reads and writes.

| | Seed 1 | Seed 2 | Seed 3 | Without charging the coordinators' code |
|---|---|---|---|---|
| Before | 22, 50 | 30, 66 | 34, 84 | 14, 31 |
| After | 23, 56 | 23, 58 | 22, 59 | 14, 29 |

The charged runs follow the speed of the host, so they show no gain. The miss is the coordinators' own time. Their longest batches take 7 to 14 ms, and each write passes the slowest loop
for its allocation and again for its witnesses. At 13,000 operations/s, write p99 was still 53.

A list of the long batches showed the main one. Every shard has a replica in the lost zone, so the placement of leaders probed all 305 at once, every 250 ms. That and the replies
occupied the loop for about 30 ms. The probes now leave in slots of 16 shards, 8 ms apart. Two pairs of runs, with three windows of 1 s each:

| | Read p99 | Write p99 | Write p50 | Busiest loop |
|---|---|---|---|---|
| One burst | 30, 30, 29; 33, 46, 30 | 64, 69, 68; 68, 118, 64 | 28 to 33 | 55 to 60% |
| Slots | 19, 25, 21; 18, 23, 20 | 49, 64, 51; 46, 55, 50 | 27 to 37 | 54 to 68% |

Two more runs of the first build, on a faster host, had write p99s of 54 to 80. The higher median and load in the later windows are unexplained. `kshard status` and each probe of a shard
with a high ID take up to 184 ms longer. Batches of 8 ms remain; moving the controller off the sequencer's loop would remove them.
