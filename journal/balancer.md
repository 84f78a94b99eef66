# The balancer

## Problem

Bring the busiest shard within 1.5 times the mean on Zipf load, by requests, writes, feed bytes and size at once, and then
stop. Keep types on few shards, and stay within the operator's rules.

## Design

Leaders report 512 sampled requests per window and the sizes of their key blocks. The controller merges six rounds of
reports into one profile over the key space, with prefix sums. The profile belongs to keys and not to shards, so it is
still right just after a move, and the next move need not wait for new measurements.

The planner is a pure function. It lowers the sum over shards and dimensions of (load / limit)^4. One cost for all
dimensions means that a move for requests cannot be undone by a move for bytes. A candidate starts or ends at a type
boundary, and its gain is discounted to 0.7 if it cuts between namespaces and to 0.4 if it cuts between names. A shard with
many times the mean gives away half, so the number of parallel moves doubles each round.

Not built: cutting the key space into many small spans and packing them. It scatters each type over all shards, and every
type-wide watch then depends on all of them.

## Stopping

The test balances synthetic Zipf load from one shard, then draws six fresh samples of the same load and counts further moves.

| Shards, namespace names | One limit, 1.25 × mean | Start at 1.35, end at 1.15 |
|---|---|---|
| 8, random | 14, then 2 0 0 0 0 0 | 17, then none |
| 8, sequential | 13, then 3 0 0 0 0 0 | 16, then none |
| 32, random | 62, then 3 2 2 1 0 1 | 73, then none |
| 32, sequential | 58, then 4 2 1 1 0 1 | 75, then none |

I had assumed that shedding down to the mean was hysteresis enough. It is not: destinations end just under the limit, and
sampling noise pushes them over one by one. Two thresholds cost 18 to 29% more moves at first, and none later. (That
exceeded the test's bound of 2 moves per shard, which is now 3.)

300 shards from one take 13 rounds and 643 moves, and end at 1.15 times the mean. Planning took 3.5 s in all, off the event loop.

## On real processes

8 shards on 3 storage nodes, 20,000 objects, the reference mix at 1,750 requests/s, every answer checked. Two runs each; the
ratio before, the moves and the spans are from the first:

| Namespace names | Busiest / mean before | After | Last move, from the start of the load | Moves | Spans |
|---|---|---|---|---|---|
| random | 3.6 to 4.5 | 1.07, 1.17 | 21 s, 20 s | 12 | 17 |
| sequential | 3.6 to 4.0 | 1.12, 1.05 | 20 s, 22 s | 16 | 25 |

Nothing moved in the following 25 s. About half of the time passes before the first move, because the profile must be full
and a piece's traffic must be similar in its older and newer half. That check keeps the balancer from chasing a bulk load.

Sequential names were expected to be the weak case, and cost only more spans: the cuts fall closer together
(`tenant-0000006`, `tenant-0000035`). Not measured: a hot spot that advances through ever new names. A key range cannot
spread that, and the steadiness check ignores a fast one.

## Sizes by type

Key blocks hold thousands of keys and ignore type boundaries. That is enough for balancing, which starts at 256 MiB, but a
small type would be invisible in `status`, and `split --parts` would have nothing to cut. Both therefore scan: two
requests per type and shard for the counts, and a list of keys for a span with under 10 blocks per part.

## Moves that relieve nothing

In `kshard dev` all shards have their replicas on the same three nodes. After a bulk load the balancer still evened out
their sizes and requests. A cluster at 140 operations/s used 2.3 cores, and trials missed the SLO during the moves.

| Option | Verdict |
|---|---|
| Never move between shards with equal replica sets | Leaves a saturated shard alone, and misses overlapping sets. With 12 shards on 4 sets, it would move keys between two equally loaded sets. Not built. |
| Replace the shards' cost by the nodes' | The search for a piece works in shares of a shard. Not built. |
| Keep the shards' cost, and also require that an overloaded node gains (kept) | The shards' cost still falls with every move, so the moves end. With disjoint sets the counts of moves above are unchanged. |

Zipf load on one of 12 shards, with three replicas in rotation:

| Nodes | 4 | 5 | 6 | 8 | 12 | 18 |
|---|---|---|---|---|---|---|
| Moves | 0 | 4 | 1 | 8 | 8 | 13 |
| Busiest node / mean | 1.33 | 1.05 | 1.03 | 1.14 | 1.11 | 1.06 |

A shard near its capacity is relieved on any nodes. My first capacities, 150,000 requests/s and 35,000 writes/s, were
guesses and too high: a shard that saturates below its capacity is never relieved. A leader's loop on a cloud machine
was 68% busy at 87,000 requests/s, and a restarted shard here took at most 70,000 operations/s, a third of them writes.
They are now 100,000 and 20,000. Measuring the busy time of the loop and the apply thread would suit any hardware, and
is not built.

`TestBalancerSpreadsZipfLoadAndStops` required exactly the useless moves, on 3 nodes. It keeps its load and limits, and now
has 24 nodes: 1.11 and 1.20 times the mean, with the last move after 20 and 21 s. Its check of the leaders would be empty
there, so a new test makes it on 3 nodes, and requires that nothing moves.
