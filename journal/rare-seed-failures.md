# The causes of nine rare seeds

## Problem

On 1319e59 and ec353d6, 10 of 204,000 mixed seeds failed ([the runs](reference-runs.md#the-simulation)). Nine are below; the tenth was a link fault.
Each cause in the product has a test without a seed, which failed before its fix.

| Seeds | Cause | Fix |
|---|---|---|
| 4180010, 4591774, and by their symptoms 4610842 and 2481162 | In format 3 a vote guard inferred its answers from pre-votes, which name no configuration. A lagging copy waited for a replica that had been removed, and so never campaigned. | The position query works in both formats. The inference is deleted. |
| 4150564 | A removed replica had applied its removal. The others had lost that commit index, and the leader an entry that it had sent before its write. The longest log could not campaign, refused each candidate, and was the bound of the guard. | Pre-votes pass the commit index to and from such a replica. A guard counts only the logs of voters, and keeps asking while there is no leader. |
| 2360917, 2501924 | A crash kept both names of the marker's rename. The next start made a new marker, and crashed before the log had its identity. The intact disk was then a copy, beside a lost one. | A start deletes the older name and keeps the marker. |
| 4150010 | The operator moved a catalog replica to a stopped node while another coordinator was down. The sequencer at once opened an epoch with both. Its successor needed a stop from one of them. | An epoch changes only while a majority of the next members answers. A member that had not started at the seal counts as stopped. |
| 4600556 | A candidate lost its own vote with its disk, and voted for another in that term. | The checker; see below. |

Wrong guess: 2360917 and 2501924 were taken for stale voters of format 3. Both ran in format 4, and neither had a copied directory.

## A longer log that cannot campaign

`TestPowerLossAtAnyStepOfAReplacement` cuts the power during a replacement, for about 50 ms of CPU a seed. Its first version failed 50 of 3,000 seeds
before the fixes and none after. 1,000 seeds of the fault "damaged log tail" had not repeated the failure.

Four of the 50 had no copy at all, only one node down. A change takes effect when it is applied, and the commit index trails the log after a power loss. So a learner that
has not learned of its promotion, or a replica that alone knows of its removal, can be needed for a quorum and have the longest log.

| Option | Verdict |
|---|---|
| Ignore the answer of any replica that is no voter in its own configuration | It helps only guards. After a simple addition, that learner can also be the only other holder of a committed entry. |
| Sync the commit index of each change | A replica can still miss the message that carries it. |
| Every replica adopts the commit index of every pre-vote | That ends its campaign, so ordinary elections would change. |
| Only a replica that is no voter adopts it or reports it | Chosen. It uses two fields that a pre-vote leaves empty, so it needs no format. |

## The query in format 3

| Option | Verdict |
|---|---|
| Add the voters to the inference | It keeps two mechanisms, and a heartbeat still does not exclude a lost vote among five replicas. |
| A suspect replica waits for format 4 | Copies of all directories of v0.3.0 would never elect the leader that activates it. |
| Send the query as a Raft message of an unused type | A leader of v0.3.0 would count the waiting replica as active, and status might allow the next stop. |
| Send it as a chunk request to replica zero | Chosen. v0.3.0 refuses that, and records no contact. |

A test with real nodes of v0.3.0 then showed that status did allow the next stop on an idle shard: the waiting replica's own pre-votes made it active.
It now sends none, and a damaged replica takes its query as the offer of a source.

The cost: a suspect replica waits while its leader runs v0.3.0. Its node can be started with an empty directory.

## The lost vote for itself

A candidate may enter any number of terms of which no peer hears, so no query can bound them. Its vote for itself is counted only by the process that
has stopped. A peer that has answered the query drops that process's late requests by their mark, and after a confirmed leader's answer a majority refuses their log.
The checker therefore forgets such a vote, only when a fault takes writes from that node's disk and only for terms that the replica did not lead.

## A fill in format 3

No compare sees a tombstone, so a late write of `recover shard --backup` could recreate a deleted key. Gateways now refuse the fill until format 4 is active.
Refusing the whole recovery would leave no way out: a lost node prevents the activation, and cannot be removed while it has a replica of the shard.

## The search for more

A temporary build drew only disk, crash and move faults, moved replicas about seven times as often, and aimed crashes at reconfigurations. Three of its 8,000 seeds
failed, all for one reason that remains. Each new controller waits 10 s again before it aborts a move to a dead destination. The operator moved the
catalog's leader so often that the move was still open after a minute. At the usual rate, 777 seeds of "lost destination" had no failure.

## The next 100,000 seeds

Seeds 7004800 to 7105599 ran on edde91c and bf30579, which differ in a log text and two extracted functions, and had the same traces in 60 of 60 seeds.
One of those 100,800 failed. In 7078713, a rebuild was reopening its old database while the replica was deleted. The open found no log and
reported a rollback, so the node set its whole store aside. No write was lost.

| Option | Verdict |
|---|---|
| The deletion waits for all users of the database before it removes the log | More general, but it changes the timing of most seeds, and all would have to run again. |
| A missing log is no evidence once the database is retired | Chosen. It changes only runs that reach that error. The seed passes, and 60 of 60 other traces are unchanged. The 100,800 did not run again. |

An independent review accepted that, and noted a similar race, not reproduced: a deletion does not wait for the rename that preserves a diverged database.

One process for each core, with `GOMAXPROCS=1`, took 0.5 CPU-seconds a seed, where one process with four workers took 0.7.

## 25,000 seeds during the work on speed

Seeds 100001 to 125000 ran in groups of 500, each on the newest commit, from 6c7e2be6 to f43012fd. None had a wrong answer or a lost write. Ten failed a check of liveness; [their causes](#twenty-failures-of-liveness) were found later.

| Seed and commit | Faults | Finding |
|---|---|---|
| 101380 (6c7e2be6), 110797 (38dc5dc4), 113172 (07abec08) | All machines lose power, and one of six coordinators stays down | The others wait for it or for an operator. In the replayed seed, the sixth had joined half a second earlier, and some disks still had it as a learner. |
| 110502 (38dc5dc4), 116180 (7d0ad463), 119636 and 120497 (d70ea10b) | A node stays down, beside endless moves or delays of up to 1 s | The cluster serves 30 to 50 writes/s, fewer than the clients offer. Gateways send the newest first, so single writes fail after 20 s. Why its capacity is so low was not traced; all four drew a backlog of 16 bytes for large values. |
| 100285 (6c7e2be6), 106780 (9a5ef605), 121835 (ae21a0a3) | Lasting faults on many links | The catalog has no leader for 10 s. Not traced. |

Those seeds include rollbacks of a zone among their faults. Another 1,000 with `--fault "rollback of a zone"`, from 200001, all passed. Each takes about four times as long.

## Twenty failures of liveness

On 495467d5, 10 of 3,691 seeds with `--fault "rollback of a zone"` failed. Together with the ten above they had five causes: two bugs of the product,
and three expectations of the simulation that the design does not promise. Each seed passes on its own commit with these changes.

| Seeds | Cause | Change |
|---|---|---|
| 202147 | `shard add` selected two founders whose registered disks had just been discarded. Their nodes answered the probe, and the shard never had a quorum. | Product: a founder must answer with its registered disk. `recover shard` selects its nodes in the same way. |
| 113172 | Two of six witnesses answered a disk check while they replayed the catalog, from a view in which a finished replacement was still open. A check never asked a verified witness again, so it counted the removed one as absent forever. | Product: it asks again until the witness's list is final. |
| 202744, 203109, 203834 | The catalog's log held the creation of a shard when the zone was rolled back, with two of its three founders. That is a lost majority, of a shard without keys. | Simulation: it removes such a shard as the operator would, only if the call preceded the rollback. The removal must finish. |
| 101380, 110797, 100285, 106780, 121835 | A coordinator had joined the catalog up to 1.6 s earlier, but was no witness yet. Status says to stop none in that time. | Simulation: a core needs a majority of the actual witnesses, and only six witnesses must recover without an operator. |
| 202605, 202776, 203416, 203436, 204443, 204597, 110502, 116180, 119636, 120497 | A backlog of 16 bytes lets a gateway have one put in flight for each shard. At about 30 ms for each, and more after a lost message, that is less than the clients offer. The gateway served the newest first, and the check's three puts expired while later puts of the same key succeeded. | Simulation: with a window or backlog below that of production, such a later put through the same gateway satisfies the check. The clients no longer pause for it. |

Wrong guesses: all four shards without a quorum were first taken for the bug in `shard add`, and 113172 for a sixth coordinator that had just joined.
The last change at first waited for all three puts. Seeds 311136 and 311410 then spent up to 60 s in each check, and had fewer than four faults after 3 minutes.

| Option that was not built | Reason |
|---|---|
| The controller removes an empty shard whose founders are lost | It would also clear the operator's rules for that shard. Placement puts two founders in one zone only if there are too few zones, or on request. |
| No rollback of two storage nodes while a call of `shard add` is open | It would drop the interleaving of those three seeds, and test no way out. |
| Serve the oldest request whenever it is about to expire | After a long outage at 80% load, the old requests would take the turns of the new ones, which `TestNewOperationsOvertakeTheBacklogOfAnOutage` forbids. A gateway cannot tell that load from a closed loop in time. The known issue remains. |

## The cost of a seed

A seed with rollbacks of a zone simulates about 37 s in 330,000 events, and costs 2.5 to 3 CPU-seconds. Its profile is flat: allocation 20%, Pebble's seeks 11%,
encoding 9%, flushes 5%, the scrub 5%, and the catalog's JSON 3%. The variants ran at the same time on a loaded machine, three times, for six seeds with unchanged traces.

| Variant | CPU-seconds | Verdict |
|---|---|---|
| Before | 17.3, 19.3, 23.0 | |
| A heap of events without allocations, one allocation for each encoding, and reused write buffers of table files | 17.0, 17.3, 18.9 | Kept. The three were not timed separately. |
| Also `GOGC=1000` instead of 400 | 15.8, 16.5, 17.5 | Not kept: 1.2 GB for each process instead of 0.5 GB. |
| Also profile-guided optimization | 15.3, 15.8, 18.6 | Within the noise. |

Huge pages for the heap gained nothing in single runs. A larger block cache was not tried, because fewer reads would reach the damaged files of other faults.

## 10,120 seeds with rollbacks of a zone

None of these seeds had a wrong answer or a lost write. The target of 20,000 was missed for lack of CPU time: a loaded core ran 12 to 20 of them a minute.

| Commit | With `--fault "rollback of a zone"` | Mixed | Failures |
|---|---|---|---|
| a8f95ec9 | 310000 to 311039 | | |
| d9dd48e7 | 311040 to 311699 | 400000 to 400299, before its last rebase | 311136 and 311410, above |
| 34183989 | 312000 to 315939 | | |
| 48cdcd59 | | 401000 to 404019 | 402809 |
| a60fa947 | 320000 to 320519 | 405000 to 405379 | |
| 5f29a836 | 330000 to 330959, 340000 to 340779 | 410000 to 411059 | |
| 261c917f | 350000 to 351779, 360000 to 360439 | 420000 to 420339 | |

The 8,420 seeds from 34183989 on all passed, with about 22,000 rollbacks. In them, a client's put satisfied 683 checks of a key.

In 402809, about 20 writes, mostly of one key, were queued when a core with a round trip of 460 ms began. With the drawn memory limits, a log entry returns one previous value,
so they took a round each, and the check's write stalled for 19 s. With the limits of production they all ended by second 13 instead of 21.
Under smaller limits, a slow core now starts only after the gateways' backlogs have drained.

Wrong guesses: raising the leader's backlog, and then its share of memory too, let the seed pass, but the writes still took a round each.

## Three seeds with shifted thresholds

A new draw in `internal/base/tuning` gave each seed other thresholds at a4af702e, and three tests failed. 04f0b433 moved that draw, so they repeat only at a4af702e.
Each passes there with its fix.

| Test and seed | Trace | Fix |
|---|---|---|
| `TestClusterSurvivesEachStopThatStatusAllows`, 50 | A drain waited for a spare's penalty, and moved a catalog voter into a zone 1.1 s after status had allowed its stop. | [N860](bugs/N860-safe-just-before-a-waiting-drain.md) |
| `TestLateFillAfterALostMajorityIsRefused`, 17 | The test cuts a gateway off at its first write, which it expected within 1 s. The network delays 3% of the messages by up to 1 s, and the fill had not written when the recovery finished. The trigger fired on a later write of a client, after the test had undone the partition. | The test waits for the partition. |
| `TestContinuousRangeDeletionsStarveNoListOrMove`, 3 | No deletion held the move back: both attempts fenced their source within 0.6 s, and were aborted when the confirmation took 500 ms. After the first fence, the destination sent no request while it awaited a late reply to a continuation. After the second, the last chunk left the source 460 ms late. The test tries once in 30 s. | N820 (cd2ccaa0) |
