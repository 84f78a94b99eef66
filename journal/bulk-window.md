# Bound list and history replies by the latency of point requests

## Problem

In a relist storm on separate machines, 57,000 point requests failed on two of five gateways. Their read p99 had been about
250 ms for three minutes, and then the longest read grew to 21 s. No profile existed.

## Reproduction

One gateway and its generator in one network namespace, nine storage nodes with one replica of 12 shards in another, and a
routing namespace between them with `tc tbf` toward the gateway. 900,000 objects, 20,000 reads/s and 10,000 writes/s need
about 47 MB/s. The storm has 150 type-wide watches, and each run measures 40 s.

At 65 MB/s the old build showed the same signature in one run of three: a queue of 30 to 45 MB on the link, reads of up to
23 s and 36,059 failed requests. The failure on separate machines was not traced, so the match is by symptoms.

Three things combine. I read them from the code and did not isolate them.

1. Each storage node has a bulk connection and a main one. TCP shares a saturated link by connection, so the point
   replies and feeds of a busy shard get no more than one stream of pages.
2. A scan that takes over 250 ms gives up its slot, and one whose probe takes over 250 ms is sent again. Both rules
   were meant for a dead shard. On a slow link they request more bytes the slower it gets.
3. Above 100 ms a shard's window narrows to 1,024 operations, which is 4,000 a second at 250 ms. The rest queue and time out.

Two setups reproduced nothing. With `tbf` on the sender's own interface, TCP small queues kept the queue at 1 MB. With three
storage nodes, BBR kept it at 3 MB and the read p99 at 43 ms.

## Options

| Option | Verdict |
|---|---|
| A fixed byte rate for lists | No value suits both loopback and a 100 MB/s link. Not built. |
| A window on the lowest latency of any shard, as in LEDBAT | It misses one starved connection. Not built. |
| A window on the mean latency against a fixed limit | A slow network would hold every replay at the minimum. Not built. |
| A window on the mean latency against its value at the minimum window (kept) | The same test as the [move throttle](move-throttle.md), which now shares its code. |

The window covers scans of more than 64 keys and history reads. A call is charged its byte limit times the recent fill ratio,
because most replies are far below their limit. Calls to a suspected node are exempt, so that a dead shard cannot hold it.

The same change admits a list of one page together with later pages. It had counted as a new list, of which only ten a second
go ahead of a storm, while the load has 40. That is probably most of the gain in the last column.

Alternating runs. The link was opened after 46 s, which ends the recovery of the slowest watches in all of them.

| Link | Build | Read p50, ms | Read p99, ms | Failed requests | Namespace list p99, s |
|---|---|---|---|---|---|
| 65 MB/s | Old | 531, 112, 109 | 20,670, 1,669, 1,082 | 36,059, 0, 0 | 14, 9.5, 9.9 |
| | Window | 27, 28, 28 | 80, 388, 73 | 0 | 2.1, 5.8, 2.4 |
| | Also shrinks when unused; run afterwards | 30, 29, 25 | 85, 86, 78 | 0 | 4.0, 5.6, 2.0 |
| 137 MB/s | Old | 42, 41, 41 | 115, 104, 119 | 0 | 6.6, 7.4, 8.1 |
| | Window | 15, 15, 15 | 38, 39, 38 | 0 | 0.4, 0.3, 0.3 |

A compiler shared the cores during the run with 388 ms. I first blamed the unlimited window at the start of a storm, and
added the shrinking for that. It shows no gain here, and stays because it bounds that burst.

At 137 MB/s the median watch recovered in 6.6, 7.2 and 8.0 s before, and in 9.9, 6.5 and 7.6 s with the window.

## Review

A review in simulated time found two regressions, both fixed.

- A mean above 100 ms counted as congestion whatever the baseline. One slow shard then held the window at its minimum and filled it:
  a healthy shard served 8 history reads in 10 s instead of 496. Such a mean now only renews the baseline, which gives 438.
  At 65 MB/s that build had a read p99 of 81, 103 and 66 ms and no failed request, with complete checks.
- A namespace list of one page had lost its priority at the storage node.

Left as found: a call waits for the window without a deadline, and its node is checked for suspicion only when it is queued.

On separate machines, two storms with the first version failed no request ([scale-runs.md](scale-runs.md)).

## Cost

Without a link limit, at 10,000 reads/s and 2,000 writes/s, the median list of 300,000 pods took 1.76, 1.79 and 1.81 s before
and 1.90, 1.80 and 1.80 s afterwards. The p99 of the namespace lists beside it rose from 20, 23 and 21 ms to 22, 40 and 42 ms,
probably because they wait in order with its pages. That was before the review's fixes.

[delay-limit.md](delay-limit.md) has the rule that replaced the mean latency.
