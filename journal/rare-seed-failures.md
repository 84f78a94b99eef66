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

Seeds 100001 to 125000 ran in groups of 500, each on the newest commit, from 6c7e2be6 to f43012fd. None had a wrong answer or a lost write. Ten failed a check of liveness, and none of them is fixed.

| Seed and commit | Faults | Finding |
|---|---|---|
| 101380 (6c7e2be6), 110797 (38dc5dc4), 113172 (07abec08) | All machines lose power, and one of six coordinators stays down | The others wait for it or for an operator. In the replayed seed, the sixth had joined half a second earlier, and some disks still had it as a learner. |
| 110502 (38dc5dc4), 116180 (7d0ad463), 119636 and 120497 (d70ea10b) | A node stays down, beside endless moves or delays of up to 1 s | The cluster serves 30 to 50 writes/s, fewer than the clients offer. Gateways send the newest first, so single writes fail after 20 s. Why its capacity is so low was not traced; all four drew a backlog of 16 bytes for large values. |
| 100285 (6c7e2be6), 106780 (9a5ef605), 121835 (ae21a0a3) | Lasting faults on many links | The catalog has no leader for 10 s. Not traced. |

Those seeds include rollbacks of a zone among their faults. Another 1,000 with `--fault "rollback of a zone"`, from 200001, all passed. Each takes about four times as long.
