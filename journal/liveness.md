# Recovery from lasting partial faults

[One model of health](health-model.md) has replaced the mechanisms below.

## Problem

At 4356233 a node that answered probes kept its work. A shard leader that reached one coordinator, a catalog leader without
the storage nodes, and a gateway without the cluster each stalled clients until the fault ended. The simulation missed all
three, because every fault ended after at most 3 s and liveness was checked only afterwards.

## Options

Only the last was built. The others were rejected by counterexample.

| Option | Counterexample |
|---|---|
| Step down or withdraw after a timeout | While the sequencer or a shard is down, leaders rotate forever and all gateways withdraw. |
| The controller decides from heartbeats | The controller may be the node that is cut off, and an isolated gateway cannot hear its verdict. |
| Route all messages around failed links | It adds a hop to the data path, hides the fault, and does nothing for an isolated gateway. Kept only for catalog calls and queries between gateways. |
| Answer `Unavailable` but keep the connections | clientv3 balances over every connected endpoint and does not retry a write, so a third of the writes would keep failing. |
| Each node compares itself with its peers (`internal/progress`) | Chosen. One mechanism serves all three roles, and a strict order keeps one node working. |

A fully isolated gateway cannot distinguish "I alone am cut off" from "every gateway is isolated". It withdraws, since in the
second case none could serve anyway.

The shard check is a `GroupRequest`, not a read. A read of a fenced span fails on every node alike, which would hide that only
the catalog leader is cut off, and it would start rounds on idle shards.

## The check, and what it found

The fault "lasting link faults" keeps a core (a majority of every group and one gateway), cuts, refuses or delays the other
links, and requires each write, read, list, catalog command and watch response within the bound while the fault lasts.

| Tree | Failed seeds |
|---|---|
| With forwarded catalog calls, without the monitor | 58 of 100 |
| The same with the monitor | 7 of 100 |
| With all but the last two changes below | 0 of 300, then 3 of 700 further seeds |
| With all changes, and the narrower check described at the end | 0 of 600 (1,525 patterns) |

The later changes were not measured alone. Each removed the seeds that had shown it.

| Finding | Change |
|---|---|
| With a round trip above 300 ms, no election ever finished. | The wait doubles with each failed term. |
| Random waits still split the votes three times in a row (7 s at a round trip of 345 ms). | The wait also grows with the voter's index. |
| Serial attempts discarded late replies: stop confirmations, catalog calls, calls to shard leaders. | Earlier copies stay open. |
| A gateway whose peers were slow withdrew and returned every 2 s. | Two severities, slow and unreachable, and 1.5 s of hysteresis. |
| A leader chose a successor that it reached only through a relay. | Leaders query directly. |
| Raft abandons a transfer after 1 s, before a slow link acknowledges it. | The leader sends `MsgTimeoutNow` at once. |
| Two gateways that reached different replicas took the leadership from each other every 1.5 s. | One that reaches only a minority asks later, and never once withdrawn. |
| A follower kept fetching a snapshot from the unreachable former leader, while the new one needed it to commit. A longer chunk timeout had made this worse. | A newer term's offer cancels the fetch. |
| Reads from replicas derived their hedge delay from a node's silence, and stalled for ten times the outage. | The delay is at most 200 ms. |
| The sequencer check waited behind relays, so a leader kept handing back to a node that its gateway could not reach. | The check is a direct allocation. |
| After one lost chunk, a snapshot waited 9 s for each further loss. | The timeout follows the previous call's duration. |

## Wrong guesses

- A round-trip allowance for every call in the event loop looked like the general fix. It would keep clients on a slow relay or
  replica where a short timeout is the way to a fast one. Only calls without an alternative adapt.
- The first election backoff used the distance between the current and the applied term. After a restart the applied term is
  old, which would have delayed the first election by seconds.
- The first check ran beside the full workload, and 36 of 200 seeds failed. With a drawn window of 4 requests, an open-loop load
  saturates a slow link; a compaction every 0.25 s expires every list on it. The check now pauses the operator and the compactor
  and thins the load. A fixed 10 s was also wrong for a slow core, where one relayed round takes several round trips.
- Further seeds showed that the stated bound was too strong, and the check was narrowed rather than the system changed. A link
  outside the core with a round trip below 1.25 s stays in use, so it now counts toward the bound. Such links are drawn only with
  production chunk and backlog sizes, and a pattern starts only while no replica lags.

[A review](protocol-review-3.md) found three stalls behind these restrictions, and fixed them.

## Takeovers that always went to one follower

At a532c21, 2 of 100,000 seeds stalled a write for 10 s, and c78d4fb changed neither. A client that does not hear a leader asks the
followers in turn to take over. It indexed them with a counter, in a list that began with the follower that had just answered.
When that follower alternated too, every request went to the same node.

| Seed | The follower that was asked repeatedly |
|---|---|
| 52504 | It lacked the sequencer, and each time handed the shard back to the leader that the gateway did not hear. |
| 63701 | Its round trip to the leader was 4.5 s, so no transfer finished. |

The client now continues after the last node that it asked, in the order of the shard's replicas. Both seeds pass.
A random choice was not built, because it bounds no stall. A guess that a pending transfer to the slow follower would keep blocking
the near one was not confirmed: 28 runs with one-way delays from 0.65 to 3.9 s all recovered, so the leader is unchanged.

## Transfers that the controller repeated forever

Seed 718 of "lasting link faults" stalled a write for its whole bound of 30 s. The gateways took a shard from a leader that they
could not reach, and the controller returned it, often within 100 ms, because the other followers were marked slow. Balancing the
leaders did the same. The controller now repeats a reverted transfer only after 15 s, and the seed passes.

**Open:** while the link stays cut, each repetition stalls the shard until the next takeover, which took 1.4 to 2.7 s in that seed.
Excluding the nodes that a gateway reports as unreachable would avoid that, and was not built.

## Takeovers that Raft abandoned

With both changes, 1 of the 500 seeds from 1001 failed. In seed 1385 no gateway reached a shard's leader, which heard only one
follower, at a round trip of 2.3 s. Raft abandoned each transfer to that follower after 1 s, and a follower's request was never forced.

Treating it like the controller's request passed the seed, with a stall of 3.7 s. That forces only a pending transfer, so it
depends on two requests within 1 s. The leader now remembers an accepted request for 10 s, and forces its repetition.

## Open: 7 stalls in 10,000 seeds

The default mix draws "lasting link faults" rarely, and its 100,000 seeds pass. With that fault alone
(`kshard-sim run --seeds 10000 --fault "lasting link faults"`), 7 seeds exceed the bound of 10 s. All but 6721 also fail without the change
above. None gave a wrong answer. A run ends at the bound, so whether these stalls end by themselves is unknown.

| Seed | Stalled | Finding |
|---|---|---|
| 937 | A write | An earlier partition had raised the reply timeout of two writes to 8 s and more. They filled the drawn backlog of 16 bytes, and later writes queued behind them, although the leader answered reads. v0.2.0 capped that timeout at 4 s; it is now 10 s. `leaderCall` resends while earlier copies stay open, and point operations should do the same. |
| 7437 | A write | The gateway reaches only some replicas and does not withdraw. The shard's leadership changes three times. |
| 9365 | A catalog command | The slow catalog leader began its handover after 5.8 s, and it took another 1.8 s. |
| 489, 5312, 6721 | A write | Not examined. |
| 8257 | A watch | Not examined. |

Seeds 349 and 5849 fail as `too-little-traffic`, apparently because no move finished. One seed from 1501 to 1625 was stopped after about
100 s of real time, while it read history; 1552 and 1596 each take over 25 s.
