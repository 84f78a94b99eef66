# Failover from a silent leader

## Problem

Destroying a storage machine gave a longest request of 1.05 s, against a target of 1 s. Followers give up on a leader
after 450 ms, so over half of that time was spent elsewhere.

## Each change and its gain

`TestSilentLeaderIsReplacedSoonAfterItsTimeout`, with 200 failovers in simulated time and 1 to 2 ms each way. Each cell is
the median, p90 and maximum of the longest request in ms. The changes are cumulative.

| Change | Write | Scan |
|---|---|---|
| None | 591, 657, 713 | 568, 836, 853 |
| Clients probe every 20 ms in the first 800 ms of silence, instead of up to 100 ms | 542, 577, 597 | 570, 840, 851 |
| A scan's first retry avoids a silent leader | The same | 530, 837, 853 |
| Followers time out at 450 ms, instead of at their next tick. Their ticks were up to 100 ms apart, and the later follower refused the earlier one's pre-vote. | 489, 497, 504 | 470, 815, 827 |
| A client suspects a silent leader that has been replaced | The same | 470, 485, 822 |
| All of a scan's retries in the first 800 ms avoid a silent leader | The same | 471, 477, 492 |

A scan waited 400 ms on a follower for its revision to close, and then 350 ms on the lost leader.

On real processes, `BenchmarkFailover/PausedShardLeader` with 8 faults a run, alternately, in ms:

| Build | Median | Maximum |
|---|---|---|
| 83e7f11 | 815, 798, 559 | 850, 832, 850 |
| c9ef938 | 472, 483, 476 | 483, 500, 486 |

Followers now delay their answer to a probe until the election, so clients no longer poll; see [congestion.md](congestion.md).

## What did not help

- A second campaign after 60 ms instead of 150 to 300 ms. With 1 to 12 ms each way, the longest write took 627 ms with it
  and 620 ms without. Removed.
- A shorter `leaderTimeout` was not tried. Hosts stall machines for hundreds of milliseconds.

## A shorter timeout for steady leaders

The target became 0.3 s. One shorter timeout for all would replace leaders on hosts that stall often, so a follower now uses 230 ms plus two round trips only if its leader's
messages have been at most 150 ms apart for 10 s of one term. An idle group, a new leader and one that has just stalled keep 450 ms.
The price: the first stall of 230 to 450 ms after 10 quiet seconds now causes an election. Writes would have waited for that stall anyway.

The same test, with 20 failovers that each follow 11 s of writes. Median, p90 and maximum in ms:

| Change | Write | Scan |
|---|---|---|
| A leader that is not yet steady, as before | 499, 502, 517 | 480, 486, 487 |
| The shorter timeout, and clients probe the leader after 200 ms | 414, 461, 478 | 267, 270, 271 |
| Clients ask the followers after 100 to 200 ms without any reply of a fast leader's node | 282, 287, 288 | 268, 270, 270 |

A client whose own link became slow then asked the followers of many shards, and failed `TestClientWithASlowLinkSendsFewProbes`. Sparing the followers that were late too did
not help, because most had no open call. So only the first silent node in 500 ms gets the early search.

## Under load

`scripts/measure_load.py pause kill` stops the leader of the pods for 10 s. These runs had 1M objects in tmpfs, 25,000 writes/s and 50,000 reads/s on 11 CPUs of a busy VM.

| Fault | Longest write | Seconds outside the SLO after the return |
|---|---|---|
| Pause | 330 | 1 |
| Pause, with the change below | 283, 278 | 0 in both, of 4 measured |
| Kill | 75, 55 | 2, 3 |

The election followed the pause by 235 ms. All writes of the outage were then retries, and searching Pebble for their request IDs took 45 ms on each replica.
A retry now searches nothing if the cache has a live version of its key from before the first attempt.

A restarted node loaded its cache with seven eighths of the shared CPUs. Since ef3d9bd2 it takes a quarter of those while its leaders are warm, which this scenario has not measured.

At the full reference load, one run of f43012fd had a longest write of 299 ms for the pause and 215 for the kill. **Most of its seconds missed the SLO**, also before the faults, for an unknown
reason. At half the rates on 8 CPUs, two short alternating pairs showed no difference to an earlier build. After the kill, the return raised the write p99 of one second to 340 ms.
