# Limit lists by the standing delay that they cause

## Problem

On 24 separate machines with 12M objects at the reference load, a relist storm took 330 s while cores and links were idle, and one list of 4M pods took 79 s.
New metrics of each wait (`kshard_list_stage_duration_seconds`) showed two unrelated causes.

- **The storm.** The [bulk window](bulk-window.md) was at or near its minimum of 1 MiB in most samples, which carried 60 to 150 MB/s. Yet the mean replica read had
  only risen from 3.2 to between 4 and 5 ms. The old rule backed off by 40% if one request of an interval took over 12 ms and the mean was 1.5 times the baseline. With jitter the first
  condition always holds, and a few slow requests move a mean. Reads or writes could each cause that, and every 5 s it also measured its baseline at the minimum for 0.4 s.
- **The lone list** was prefetched from three replicas, and waited 0.5 ms for the window. Its first byte left after 16 ms, and the other 78 ms of a page were the transfer of 15 MB
  to a client on the same machine, through TLS.

## The limit

The generator gives all three watches of a type to one gateway, so that of the pods receives over 13M objects, or 17 GB, and not a third of that.

| Limit on those machines | Computation | Time, s |
|---|---|---|
| That gateway's link | 17 GB at 230 MB/s beside the load | 74, and the replay |
| The chain of one list | 8,900 pages, each with one sequencer read of 5 to 7 ms | 45 to 62 |
| That gateway's machine | It saturates at 80% busy. The load takes 50 to 69%, which leaves 190,000 to 100,000 objects/s. | 70 to 135 |
| One list in pages of 5,000 | One thread encrypts and writes 13 GB, at about 1.2 ms for each MB on the faster test machine | 16 or more |

P6 needs the sequencer read: the header must cover every response that ended before the request began, and only a majority knows those.

## Reproduction

A build overlay delays each received batch of frames. Each node has a first-in, first-out link of 220 MB/s in each direction and 120 MB/s to each peer, and a message takes 0.3 ms plus a log-normal
0.3 ms. A script stops each node for 8% of the time, for about 2 ms at once. One gateway, six storage nodes and the generator shared 8 cores of a contended machine, with 500,000 objects at 6% of the rates.
The old window stayed at 1 MiB there too.

## The rule

`flowcontrol.DelayLimit` drives both the gateway's window and the replica's pacer.

- The delay of an interval is the excess of the **median** over its baseline, and the lower one of reads and writes. A queue delays most requests of both kinds, and jitter does not.
- The step is proportional to the distance from the tolerated delay, which is 3 to 6 ms.
- The baseline rises only at the minimum. No periodic measurement remains. After a backoff, the limit returns quickly to the result of its first step.
- An interval without requests doubles the limit. It used to remove it, so a stall of the requests released every waiting page.

| Single emulated storms | Last watch, s | Bulk MB/s | Read p50; p99, ms |
|---|---|---|---|
| The old rule | 36 | 105 | 14; 40 |
| A fixed window of 2 MiB | 29 | 135 | 19; 55 |
| A fixed window of 3 MiB | 25 | 155 | 23; 80 |
| `DelayLimit`, four variants of its constants | 20, 23, 23, 21 | 165 to 205 | 24 to 25; 56 to 68 |

**The speed costs latency.** A reply of 0.6 to 1 MB occupies such a link for 3 to 5 ms, so a full link delays reads by about 10 ms whatever the rule.

## The other changes

| Change | Its own effect |
|---|---|
| The header of a priority list's page waits for no tick, earlier allocation or slow coordinator | 700 emulated pages of 500: 8.1 and 8.0 s before, 7.2 and 7.8 with this and the new rule |
| The keys leave first, and the header ends the message. Its revision is a padded varint, so the length is known. A compaction that the read reveals gives padding and an error. | The same list: 6.9, 6.0 and 5.6 s. With TLS and pages of 5,000, a median of 2.2 s became 1.7. |
| A client's decoding rate, which paces its replay, excludes the transfer of its pages | Only a unit test. On separate machines, the watches of events had been paced for 65 s. |
| Replayed events recycle their encodings, as live ones do | 5.3 to 3.1 µs for an event of 6 KB, in a microbenchmark |

## On separate machines

Single runs on different machines. The second has the new rule and both changes of the header, and coordinators with 4 cores instead of 2.

| | c4c41af3 | 1d0d87ad |
|---|---|---|
| Last watch of each generator, s | 330, 200, 126, 175, 124, 108 | 250, 223, 64, 65, 70, 57 |
| Bulk MB/s of a gateway in the storm | 60 to 150 | 190 to 240 on one of the four fast machines, 95 to 160 on the two slow ones |
| Read p99 in the first phase, ms | 110 | 82 |
| One list of all pods, s | 79 | 57 |

The second run's load ended 180 s into the storm, which shortened its two longest recoveries.

**Not measured:** the storm and the list on one quiet machine, and a replay at 1,001 nodes. One pair of storms on five saturated cores took 39 s before and 32 s after,
with a read p99 of 125 and 198 ms. So the rule may cost latency where CPU is the limit.

## What stands in the way

- **The CPU of the gateway's machine.** The gateways of pods and events were on the two slowest machines, which the load alone kept 69% busy. All three that were examined ran at 77 to 80% in the storm,
  where the replica reads of the slow ones took 13 to 18 ms instead of 5. A listed object costs that gateway about 6.5 µs, and the generator and the tunnel share its cores.
- **The chain.** With only the three lists of pods left, a page took 25 ms there, of which the header took 11.
- **Replays are not shared.** Three watches of events, a few seconds apart, each read 1.4M events, at 19,000 a second.
- **One TLS stream** carries about 200 MB/s on those machines. That bounds the lone list, and a watch of all leases at four times the load. An API server decodes less.

## What failed

| Attempt | Result |
|---|---|
| Growth as soon as the delay is tolerable | The limit left its minimum before the baseline had settled, and stayed just above it. |
| A first baseline of zero, and 4 ms of tolerance in the pacer | Each node's first list drove it to its minimum. Replies waited 17 to 35 ms. |
| A pacer that grows by 8% and tolerates 8 ms | A queue of 28 ms on the simulated link; it was 21 to 25 with 5% and 7 ms, and is 20 with 6 ms. |
| No background decompression for pages of 500 | The gateway's CPU time in a storm fell by 9%, but a lone list took 14% longer, in three pairs. Applying that only under a backlog showed no gain. |

*Wrong guesses:* that the pacer or too few pages in flight slowed the lone list, and that its pages came from one replica.
