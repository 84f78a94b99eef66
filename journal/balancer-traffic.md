# Spreading a load that exhausts no measured resource

This adds to [balancer-limits.md](balancer-limits.md).

## Problem

A fresh cluster had 48 shards on 24 storage machines of 8 cores, 21 gateways and 1M objects. Under four times the reference rates it kept its keys on 4 shards for 100 s, and started no move.

| | No split | Split by hand, in another run with more objects |
|---|---|---|
| Sent by all storage nodes; by the busiest, MB/s | 1,601; 242 | 1,683; 93 |
| Mean commit, ms | 18.8 | 9.6 |
| Cores of all storage nodes; of the busiest | 21; 2.4 | 34; 1.7 |

The balancer had no measure of bytes. It judged a link by the round trip of probes, which had to rise by 20 ms for 30 s. The run did not record the utilizations, so this is inferred: no node
was marked slow during the load, which takes a similar delay, and no CPU was over 30%. The planner's model makes no move either under these conditions. Its earlier test of this target had nodes of one core.

Its estimate of feeds was unsound too. It tripled some of the leader's feeds, but a leader sheds whatever exceeds 48 MB/s to its followers, so the estimate could not grow with their number.

## Options

| Signal | Verdict |
|---|---|
| Commit latency | It includes ticks that grow with the cluster, and the CPU contention of `kshard dev`, which no move relieves. Not built. |
| Unsent bytes of connections | It suits any link, but the kernel's buffers fill first, and no run has recorded it. Not built. |
| Bytes that a node sends | They include relists, backups and repairs, which moving hot keys does not relieve. Not built. |
| **A node's share of its shards' replies, replication and feeds, against a constant** | Kept. Followers now report their feed bytes to the leader. |

The threshold is 100 MB/s. On `kshard dev --shards 12 --storage-nodes 6` at a fiftieth of the reference rates, the two replica sets had shares that scale to 54 and 39 MB/s. The run above had a mean of 133 on its 12 busy nodes,
and 70 on all 24. On faster links the constant spreads a load sooner than necessary. Such a node already uses well over the 0.3 cores that another busy node [costs](many-shards.md).
It is not a physical limit, so it excludes no destination.

## Each change's own gain

The model has history, 48 shards on 24 nodes, four distributions of feeds and three seeds. The time is that until every node is below the threshold. Each row changes one thing from the first.

| | Moves copy 16 MB/s: mean, s; runs within 60 s | 10 MB/s: mean and maximum, s |
|---|---|---|
| All changes below | 53; 11 of 12 | 79, 87 |
| A new load waits 30 s instead of 9 | 113; 0 | 164, 204 |
| A source waits for new measurements after a move, although the profile shows its remaining load | 64; 3 | 95, 99 |
| A new load's first move copies at most 144 MiB instead of 256 | 52; 9 | 76, 120 |
| Without preferring idle nodes to shards in use | 52; 11 | 78, 84 |
| Without a destination's inheriting the duration of its keys' overload | 53; 11 | 79, 87 |
| **As released: without the last two** | 52; 11 | 78, 84 |

The load ends on 6 to 9 shards, after 0.4 to 0.5 GB of copying.

## On real processes

One run of `kshard dev` with 24 storage nodes, 16 shards and 4 gateways on two cores, with 50,000 objects. The rates and the budget were both divided by 200. Two moves of 14 and 12 MB ended
within 30 s of the load's start, on 6 shards, and none followed in the other 50 s. There was no violation. The pods' nodes stayed at 0.77 to 0.85 of the budget, so a longer run could have made one late move.

## What failed

- Equalizing utilizations, as for a CPU. They stop at 1, so a node at twice its budget misjudged what a busy destination could take. Loads are equalized instead.
- I assumed that the feeds of events filled the link. In a small, overloaded run with 21 gateways, the shard of all other types had the largest share, four times that of events.
- A hot spot that jumps every 20 s cannot be told from a steady one after 9 s. Above the budget, it causes up to three moves in its first 42 s, and none later.

## What stands in the way

A shard takes part in one move at a time, so a shard with over twice the threshold needs two copies in sequence, and its history grows meanwhile. At 10 MB/s no run meets 60 s.
With 12M objects the copies are twelve times as large, and need minutes. None of this was measured on separate machines.
