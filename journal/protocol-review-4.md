# Fourth protocol review: Raft layer and log

It covers [the durable term](durable-term.md), [the log's tail](log-tail.md), [suspect disks](suspect-disks.md), the fork check,
[read errors](io-errors.md) and the removal of format 2. Each finding has a test in `raftgroup/overlapping_faults_test.go` that
failed before its fix. Reading found the first five, and a random seed the sixth.

## Findings

| | Faults | Result | Fix |
|---|---|---|---|
| 1 | In format 3, a paused leader is deposed. The new leader stops, its follower restarts on a copy, and the old leader resumes. | Its heartbeat counted as a confirmed answer, even below the copy's own term. An acknowledged write was lost. | The copy has the heartbeat's term confirmed by a majority without itself, with a message that v0.3.0 answers. |
| 2 | A replica finds a fork and resets its log. The leader stops, and the third replica is stale. | It copied the stale one, and the two lost writes from before the fork. | The reset stores a term, so that only a copy from after the fork qualifies. |
| 3 | A candidate gives a suspect replica its term, and stops. | The other two never passed that term, because the guard dropped their pre-votes. | The replica enters that term, and a pre-vote request needs only the log. |
| 4 | A second transient read error, while the only running peer is stale | The rebuild preferred that peer for good. | A stale copy allows the old database again. |
| 5 | A fourth coordinator joins while one is down. | It never became a witness, and no node could restart. | Half of the coordinators suffice as sources, since they meet every majority. |
| 6 | A power loss while a coordinator is added or moved, and another stays down | The new witness needed verified sources, whose checks needed it. No storage node started. | A witness that has lost nothing also accepts unverified and leaving coordinators. |

Options that were rejected:

- For 1, ignoring heartbeats below the replica's own term misses a copy that lacks the election too.
- For 2, a vote guard for the forked replica would block a leader that needs its vote. So did the first fix, which required the
  leader's current term and failed `TestUnwitnessedRollbackKeepsTheIntactCopy`. It now uses the term of the conflicting entry.
- For 3, the first fix also passed granted pre-votes. The replica then voted for itself in a term in which it had
  already voted. It could not win, but the simulation's Raft invariants caught it in 1 of 120 seeds.
- For 6, counting one witness without marks among an even number covers growth, but not a move. The window had been
  noticed during the reading, and wrongly judged too short to matter. It took 1 of 250 seeds.

## Elections on slow disks

`TestElectionsSucceedWhenAllDisksAreSlow` allowed three terms per election at every delay, which said nothing about the fast disks.
It now runs 60 elections, with a bound for each delay. Terms used, as mean and standard deviation of 20 seeds:

| Disk delay up to | Without deferral or longer timeout | Deferral alone | Both | Bound, was 180 |
|---|---|---|---|---|
| 20 ms | 60 | 60 | 60 | 61 |
| 200 ms | 62 ± 1 | 81 ± 5 | 60 ± 0.2 | 63 |
| 1 s | 91 ± 7 | 157 ± 9 | 70 ± 4 | 85 |
| 5 s | 243 ± 15 | 348 ± 33 | 120 ± 8 | 153 |

The first bound, two terms per election, was the mean of correct code, so raising it was right.

## Removed tests

| Test | Verdict |
|---|---|
| Two format 2 cases of `TestRemovedCoordinatorCountsTowardNoQuorum` | No node runs in that format. The same cases remain for the current one. |
| `TestOnlyPageOfAListIsNotAContinuation` | Only a replica of v0.2.0 read the field. |
| `TestColdStartWithoutOutsideWitnessesAwaitsTheLastCoordinator` | It went with the grace period of 10 s. That widens an accepted limit: the last coordinator now has 1.5 s to refuse a block-level rollback. [The sixth review](protocol-review-6.md) restored both. |

## Left as it is

These come from reading, and have no test.

- `engine/scheduler.go` uses Pebble's `ForTest` constructor. In 2.1.7 that is the production type without its granting goroutine, whose
  wake-up the wrapper replaces. It loses only a retry every 100 ms. Check it again at an upgrade of Pebble.
- A guard takes the voters from its peers' applied states. It would miss a successor if the copy lacked a whole membership change
  that no witness saw, and the removed replica had not applied it.
- In format 3, a suspect replica whose stored voters have since been replaced cannot confirm a leader, and waits for the activation.
  An empty one trusts any heartbeat.
- A forked replica waits for the third one if that elected the rolled-back leader and stopped before any commit.
- After a change from five coordinators to four, two sources may lack a mark until the next periodic report.
