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
| Who moves a leader | The controller, by one cost for each node; [the group](#who-replaces-a-distant-leader) if its links fail | Each leader, gateway and disk monitor, as before |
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
| Just before the comparison of quorum latencies | 5 of 385 |
| With it, and the first nine changes below | 0 of 576 |
| With slow links at any chunk size again, and a narrower exemption of balancing | 2 of 1,177, then 1 of 279 and one seed of the test suite |
| With all changes below but that for an old ping | 1 of 1,194 |
| With that too | 1 of 963: the slow reader below, whose seed passes after that change |
| Other seeds, on bf30579 | 2 of 2,150, both open. In 8001327 a committed move stalls writes for over 16 s, while the catalog's leader gets no reply from any storage node. In 8001484 a gateway withdraws after 30 s. |

Under random round trips of 0.2 or 2 s for five minutes, 1 of 80 seeds has one withdrawal. A gateway that happens to be slow for 7 s
cannot be told from one that stays so.

### Causes

Failures were too rare to gather 30 on the shared machine. So the search also used denser patterns, a bound that was 1 to 3 s shorter, and
a check of settling after every pattern. The counts are the seeds that were examined in this pass.

| Cause | Seeds | Rule now |
|---|---|---|
| A leader behind slow or one-way links waited for the controller, whose own leader sometimes had to move first. | 3 | [The group compares quorum latencies.](#who-replaces-a-distant-leader) |
| A reply made all pings in flight look older than itself, so a rising delay was measured seconds late. | 1 | A path ages from the request, not from the reply. |
| A timeout allowed for a round trip of seconds, and outlasted the link's recovery. | 1 | All calls end once their path is far faster. That replaces the same rule for scans alone. |
| A client learned of a new leader only from the refusal of the distant old one. | 1 | It asks the far nearer replicas. |
| A leader transferred to a follower whose pre-votes it heard, but which did not hear it. | 1 | A pre-vote is no contact. |
| A healthy gateway admitted an old failure for 9 s or longer, so a failed one kept its clients. | 3, one traced | It does so for 3 s. |
| Beside a gateway that had stalled, a slow one withdrew only after 8 to 9 s. | 3 near misses | The delay is 6.5 s instead of 7. At 5 s, random delays made 4 of 40 seeds withdraw. |
| One ping's jitter counted as a slow network. | 1 | Within 10 ms, a ping raises the round trip by an eighth of its excess. |
| A point request discarded a late reply. | None | It accepts one for its open attempt. |
| A lost scan or history read waited for eight round trips. | 2, read from logs | Two |
| A deposed controller fenced a span while its successor waited 30 s for a stalled copy. | 1 | The copy looks for a fence every second. |
| A long poll left a link of 400 ms silent for 800 ms, which counted as a stall, so its gateway withdrew again and again. | 3, two traced | Silence counts only beyond two round trips. |
| One early ping held a rising round trip at 330 ms for 3 s, and catalog calls then waited four round trips for the old leader. | 1 | A far later result replaces it. A majority's round trip bounds the timeout. |
| Three checks of settling used up the time for a seed's four faults. | 1 | Their time does not count. |
| A simulated slow reader needed over a minute for its backlog after the faults. | 1 | It then reads at full speed. |
| With almost no requests, magnified 100 times or more, noise moves a leader after 30 s. | 2, only in the search | Open. Any threshold can be crossed late by a random load. |

The catalog that elected no leader during a replacement, and the list that stalled without a known cause, did not recur.

### Who replaces a distant leader

Four rules did: relayed acknowledgements counted only beside a direct majority, a leader bypassed relays that hid its distance, it transferred to
such a relay, and a pre-vote made a follower ignore it again. Each worked around a missing number: how far the leader is from its quorums,
compared with a follower. Followers now send that number.

| Option | Result |
|---|---|
| Only the controller decides | Its reports and transfers cross the failed links, and it needed up to 10 s. |
| The number includes the wait for the sequencer | A sealed sequencer waits for the catalog's leader, so no follower of that looked better. It now covers only links. |
| The number ignores the disk | A leader with a stalled disk would refuse the controller's transfer to followers with slower links. |
| It includes the current disk write | Between two writes the group returned the leadership: 10 to 18 elections a minute. A stall now counts until its penalty ends. |
| A new field for it | Format version 3 would be without the rule. It takes a field that Raft and v0.3.0 ignore in a heartbeat response. |

## A flooded leader

The controller took the leader of a flooded shard for slow, and then its successor. Its event loop also stalled for up to 970 ms,
which causes an election: it verified each large value before it refused the read, and sent any number of them in one round.
Both are bounded now, and the rate of large values raises the latency that the detector tolerates. Suspending the detector while a node refuses
requests was rejected, because a slow disk causes refusals too.

| Beside the isolation test, on eight shared cores | Runs | With a slow node | With an election | With a call above 10 s |
|---|---|---|---|---|
| Six busy loops | 8 | 0 | 1 | 5 |
| Four busy loops | 12 | 0 | 0 | 3 |

The late call is a list of 600 KB, and sometimes also an update of 100 KB. In four instrumented runs the list had its data within 2.3 s, and needed up to 7.4 s
more to send it over the connection that it shares with the flood.

## Separate machines

Single runs of the reference load with 1M objects. The hosts stole up to 2.4 cores from one machine during the second.

| Event | Result |
|---|---|
| A storage node is killed | The write p99 of that second is 140 ms, and 210 ms when the node returns. |
| A rolling restart | The worst 10 s have a p99 of 57 ms for reads, 570 ms for writes and 940 ms for events. A stop took 3 to 8 s, and commits were slow after each start. |

A node therefore now flushes before it leaves its groups. Its gain is unmeasured: the one run with it gave no latencies, and its stops took 5 to 12 s in all.

## Size

The expectation was 1,000 fewer lines. The first version was 60 lines larger. The fixes above added 249 more: the comparison of quorum latencies deleted 98
and added 168. The table, the pings and the relays are new, and the cases that the tests require of a gateway still need queries between gateways.
