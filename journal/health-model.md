# One model of health

## Problem

v0.3.0 had 16 failure detectors and 7 places that moved a leadership. They undid each other's work. These tests in simulated time
(`settling_test.go`, `withdrawal_test.go`) failed on the tree just before this change:

| Fault | Before | After |
|---|---|---|
| The link between two of three zones is cut for 5 minutes; three runs | 112 to 192 terms, 9 to 21 withdrawals, writes of up to 3.0 s | No election or withdrawal; one stall of 0.46 to 0.49 s |
| All disks take 2.5 s, for 2 minutes | 30 terms | None |
| A gateway with 600 reads/s has a round trip of 1 or 2 s | It keeps its clients | It withdraws once |
| A gateway loses messages above 1,400 bytes | It returns | It stays out |
| Nothing; 80 gateways, 32 shards, 12 storage nodes | 8,823 messages/s | 2,093 |

On real processes with nftables and 2,100 requests/s, the cut between zones cost at most 0.64 s for a write and 1.6 s for an event.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the table lives | In the event loop, so every call feeds it and the simulation runs it | In the transport, which the simulation replaces |
| What counts as progress | Replies | Any received message, which hides a one-way cut |
| Its clock | Ticks of the prober | The real clock: a node that was paused, or whose machine is busy, suspects everyone |
| Which nodes relay | The recipient's Raft peers | Any node: a gateway without storage would send its whole load through a coordinator instead of withdrawing |
| What is relayed | Calls and Raft messages | Only calls: the follower behind the cut would lag and need a snapshot. Also the sequencer's messages: any majority of the members suffices. |
| Who moves a leader | The controller, by one cost for each node | Each leader, gateway and disk monitor, as before |
| Who withdraws a gateway | The gateway, from other gateways' answers | The controller: a gateway that is cut off does not hear it, and none may withdraw while the coordinators are down |

One hop suffices because of one invariant: a leader has direct links to a majority. That majority meets every other.

## Idle messages

The changes are cumulative. The last row uses the production interval of the scrub, which is ten times the simulation's.

| Change | Messages/s |
|---|---|
| None | 8,823 |
| A gateway pings one node a second instead of every shard, and all of them only once one is late. Replies of the sequencer count as pings. | 2,969 |
| Long polls are no silence, and a group without writes sends every second heartbeat | 2,232 |
| The scrub at its production interval, and Raft peers pinged twice as often | 2,093 |

## What failed

| Attempt | Result | Remedy |
|---|---|---|
| Relay all Raft messages | A leader kept its majority through a node that no gateway reached. | Relayed acknowledgements count only beside a direct majority. |
| Test that at the sender, then by the sender's route, then by the message's | Each missed one direction of a one-way cut. | Either suffices. |
| Transfer to the follower with the lowest cost | It could not win, and the shard had an election every 1.5 s. | The cost includes a missing majority, and failed transfers are penalized. |
| The controller waits for its probes before it decides | Over a slow link that took 8 s. | Probes and transfers run beside the decision. |
| Only the controller replaces a distant leader | Its report and the transfer cross the same slow link. | Followers treat its messages as lost. This is a second rule that moves a leader, though only by a majority. |
| Require a padded ping after 1.5 s of silence | With a round trip of 2.4 s all gateways withdrew. | Only a failed connection requires one. |
| Halve the delay of a withdrawal each time | 153 withdrawals under random delays | A stall counts only if another gateway is healthy meanwhile. |
| Count a silent coordinator as network latency | The balancer moved keys to "relieve" the link. | Reverted. |

The simulation let a duplicate overtake the delay of its link. A leader behind a delay of seconds therefore kept its followers by
accident, and measured half its round trip. Duplicates are now delayed, and three in ten delays rise gradually, which keeps the followers too.

## Lasting link faults

The check again has its first bound, starts beside lagging replicas, has busy gateways, and checks that the cluster settles.
No seed gave a wrong answer. The runs used different seeds, and 10,000 were not run.

| Tree | Failed seeds |
|---|---|
| The first version | 20 of about 1,400 |
| With gradual delays in the check | 22 of about 1,900 |
| With one-way cuts and slow coordinators handled | 7 of about 900 |
| With timeouts that reset at each election, and all messages between replicas relayed | 10 of about 1,300: five stalls, and five reactions after 30 s. |

Under random round trips of 0.2 or 2 s for five minutes, 1 of 30 seeds has one withdrawal.

### Causes of the remaining failures

These are those ten seeds, and seven of 594 later ones. Message traces confirm the first three causes; the others are read from logs.

| Cause | Seeds | State |
|---|---|---|
| A leader that bypasses its relays keeps its followers, and its transfer takes the cut link. | 2 | Fixed |
| A deposed leader's late refusals count as the shard's latency, so one lost reply of its successor costs 4 s. | 1 | Fixed: only replies of the current term count. |
| A scan that is lost on a slow link keeps its timeout and its slot after the link recovers. | 2, one traced | Fixed: the timeout falls with the round trip. |
| The catalog's leader must move first, which takes 4 to 8 s. Its successor needs 2 s more before it moves a shard's leader. | 2 | Open |
| A delay rises gradually, so the withdrawal or the election comes after 7 s or more. | 2 | Open |
| One follower hears a leader that cannot hear it, and so does not vote for the other, which is seconds from that leader. | 1 | Open. Counting silence as distance might depose an overloaded leader. |
| The catalog elects no working leader while a replica is replaced behind cut links. | 1 | Open, mechanism unknown |
| A list stalls although all leaders are reachable. | 1 | Open, cause unknown |
| Late transfers without a fault, apparently to balance traffic that the simulation magnifies | 3 | The check now expects those that follow a move of a span. One followed none. |
| Jitter of 6 ms counts as a slow network under the simulation's low `MinExcessLatency`. | 2 | Open. Production requires 20 ms. |

## Separate machines

Single runs of the reference load with 1M objects. The hosts stole up to 2.4 cores from one machine during the second.

| Event | Result |
|---|---|
| A storage node is killed | The write p99 of that second is 140 ms, and 210 ms when the node returns. |
| A rolling restart | The worst 10 s have a p99 of 57 ms for reads, 570 ms for writes and 940 ms for events. A stop took 3 to 8 s, and commits were slow after each start. |

A node therefore now flushes before it leaves its groups. Its gain is unmeasured: the one run with it gave no latencies, and its stops took 5 to 12 s in all.

## Size

The expectation was 1,000 fewer lines. The change deletes about as many as it adds. The table, the pings and the relays are new, and
the cases that the tests require of a gateway still need queries between gateways.
