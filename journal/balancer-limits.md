# Moving keys only for a measured limit

This replaces the policy of [balancer.md](balancer.md) and [balancer-all-shards.md](balancer-all-shards.md).

## Problem

Even shards were the goal. Filling 14 GB copied 8.5 GB in 38 moves, and the load brought 38 more, nearly half between shards on the same nodes. Leases
ended on 8 of 12 shards. Keys also moved on three saturated nodes that held every shard, and followed hot namespaces that changed every 20 s.

## The lower bound

On two replica sets, the first layout divides the reference data 57 to 43. Equal halves need 7% of the keys to move, and 12 s into a fill those are under 1% of the
final bytes. A log applies 25,000 to 90,000 writes/s, depending on the build, so the reference load needs four shards.

## Options

| Question | Option | Verdict |
|---|---|---|
| The limit of a CPU | Timer lateness alone | It does not show how much a destination can take. The process's CPU time was added. |
| The limit of a link or a disk | Rates | They suit one machine. The latency above the node's own minimum is used. A faulty device looks the same, so its node keeps an equal share of the load. |
| When a copy is repaid | A fixed delay | Too short for gigabytes and too long for megabytes. A copy may take as long as the overload has lasted. |
| A fill | More types in the first layout | Free, but a guess at the user's types, and more busy shards for every small cluster. Growth is measured instead. |
| A fill in key order | Treating it like other growth | Its keys are never written twice, so the redirection stays. |

The package did not shrink: it has about 1,260 lines instead of 1,209. The cost function, four tolerances, the busy mode and the second search for shedding are gone, and the
measurement of five resources took their place.

## On separate machines

12M objects (15 GB), 12 shards on six 8-core machines, default settings, then the reference rates. Single runs with no violation, at different times, on hosts that withheld up to 4 cores
from a machine. The last row also has the common tick and a faster engine, so only its moves show the balancer's own effect.

| Build | Moves | Shards in use | Load | Read, write, watcher p99, ms | Storage cores |
|---|---|---|---|---|---|
| v0.3.0 | As above | 12 | 120 s | 30, 110, 140 | 17.1 |
| The new policy | 6 of 2.8 GB, none under the load | 10 | 100 s | 23, 59, 73 | 12.5 |
| Shards in use are filled first | 3 of 0.8 GB, none under the load | 4 | 300 s | 41, 49, 57 | 5.7 |

In the last row the replica sets had 12,600 and 12,700 writes/s, and 6.5 and 7.8 GiB. No CPU or log was above 20%. Its reads missed the SLO, with 30 ms on the median gateway and 59 on the
worst. The cause was not isolated. Two leaders each served 62,000 reads/s, but their round trips did not rise.

## Relief

The three nodes of one replica set were confined to one core each, with 300,000 objects, 150,000 reads/s and 40,000 writes/s. The control is the build that misjudged its CPU (below). One run each.

| | Moves end after | CPU of those nodes at about 120 s | Write p99 of each of the last four 10 s, ms |
|---|---|---|---|
| No relief | | 89 to 95% | 270 to 1,100 |
| Relief | 46, 73 and 100 s; 0.9 GB, mostly history | 54 to 76% | 89 to 150 |

The relief of a link, a disk and an event loop has only the planner's tests.

## What failed

- A closed-loop fill keeps some log near its limit. Each small move then opened another shard, and the last one outlasted the fill. Shards in use now come first, and a move ends with its load.
- Comparing the two halves of a span with their load 30 s earlier. In the model a wide span contained an old and a new hot namespace, and looked steady. It is now eight parts, trimmed to
  their keys. A fading hot spot still passed, so falling traffic is refused too.
- The first seconds of a fill have few key blocks, and its first move took up to twice its share, which later moves returned. A node's first 256 MiB now stay.
- In the last row, a correction put pods on a second shard. Dividing a new type now needs 16% of the growth instead of 8%. That was not measured at 12M objects.
- CPU time was divided by `GOMAXPROCS`, which the transport later raised by one. Three one-core nodes at 89 to 95% reported half, and were not relieved.
