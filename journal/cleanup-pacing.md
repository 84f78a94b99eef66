# Expiry and discard that keep pace

## Problem

Each had one batch in flight: 256 expiries, or a discard step of at most 1,024 versions. Commit latency therefore bounded the rate.
At 30 to 50 ms, expiry ran at 8,500 to 13,000 keys/s against 15,000 creations/s, and no metric showed the backlog.

## Options

| Option | Verdict |
|---|---|
| Larger batches | Moves the limit, and a batch blocks the apply thread for about 20 µs a key. Not built. |
| A token bucket at a multiple of the measured write rate | Needs an estimator, and keeps sending when apply is saturated. Not built. |
| Refuse writes while cleanup lags | Turns a backlog that a move has caused into an outage. Not built. |
| Each proposed write grants two credits (kept) | Needs no clock. Cleanup shares the log with the writes, so it has its share in an overload too. |

Credits do nothing for a mass expiry after the writes have stopped. For that, the window of unfinished deletes doubles each 100 ms while keys
are overdue and the apply thread is under 70% busy. Discard has no such window: all shards start it at the same moment, after each compaction,
and nothing waits for it.

## Results

The tests in `internal/shard/cleanup_test.go` run one shard in simulated time, with 50 ms for an allocation and 50 ms for a commit.
Simulated applies cost no time, so they show only that latency is no limit.

| Case | Before | After |
|---|---|---|
| 15,000 creations/s with a TTL of 0.1 s: keys left after 3 s | 38,622 | 6,000 |
| 30,000 keys expire at once: keys left 3 s later | 22,832 | 0 |
| Discard of 37,200 versions under 31,000 writes/s | Unfinished after 1 s | Finished |

## Mass expiry against etcd

I expected the 1.5 s of `make compare-scenarios`, against etcd's 0.7 s, to be all deletion time. It is counted from the grant of the leases plus the TTL.
kshard counts a TTL from each key's own write, so its figure includes the time that writing the 50,000 keys takes.

On a machine with a load average of 70 to 110, writing took 2.30, 3.30 and 5.12 s, and the delays were 2.35, 3.35 and 5.13 s. The last deletion thus follows its
own deadline within about 50 ms. In the series before that, kshard's delays were 2.0 to 3.7 s and etcd's 1.0 to 1.4 s, and the slowest other write
took 29 to 74 ms and 505 to 666 ms. Only faster writes, or counting a TTL from the grant, would close the gap.
