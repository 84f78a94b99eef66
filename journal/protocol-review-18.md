# Review of the fixes at the system's limits

A model that wrote none of the code read the changes from 91f6ae7a to 1da58e4d. A verdict that names no run rests on reading alone.
It found no wrong answer, and no lost or repeated write or event. Its four defects are fixed, and no release has them.

| Defect | Evidence |
|---|---|
| [N872](bugs/N872-closed-topic-stays-selectable.md): a watch could join a closed topic, and stay silent. | A test in the model of the watches |
| [N871](bugs/N871-slow-handshake-keeps-stalled-ones.md): after one slow handshake, a queue of stalled ones took up to 275 s to drain instead of under 7. | A test on simulated time |
| [N870](bugs/N870-eviction-prefers-a-large-reader.md): an eviction preferred a large reader to stalled ones. | A test |
| [N873](bugs/N873-backlog-event-retains-its-reply.md): one event of a feed's backlog retained its whole reply. | Reading |

## What was traced

| Subject | Verdict |
|---|---|
| Refusals of an overload | No fault. A shard's queue refuses only a write without an earlier attempt of unknown outcome. A worker refuses or drops only calls that the loop has not seen, and releases their charges. |
| Concurrent parts of a page | No fault. A short or empty segment is completed, or cancels the later ones. 3,000 random runs with splits, merges, large values and cancellations gave exact keys, and leaked nothing. |
| A list or a backup at the revision before a deletion | No fault. That revision lies between two reads of the sequencer within the request, and the view and the replicas check it like any other. If it is compacted meanwhile, the list can fail as expired. |
| Moves | No fault. An ignored continuation equals a lost reply, and each chunk's start is compared with the progress. |
| Steps of merges, widened feeds, backlogs, attributes off the loop | No fault besides N872 and N873. The random watch tests passed on new seeds with steps of two topics, refused feeds and a backlog for most gaps. |
| The lent TLS buffer | No fault. The plaintext is consumed, and the incomplete record copied, before `decrypt` returns. A renamed field of crypto/tls only ends the lending. |
| Closing rules, relayed reads | No fault. A blocked node acknowledges within 2.6 s, and v0.6.0 allows 4. |
| Transfers by disk latency, commit delays | Only timing. |
| Formats | The four new fields are behind format 7, and no older golden file has changed. `TestRollingUpgradeUnderLoad` and `TestMixedClusterSurvivesTheKillOfAnyNode` passed with v0.5.0 and v0.6.0 at a323d85d. |

The tests of `grpcserver`, `frontend`, `transport` and `handshake` passed with the race detector at ae836a32.

## Seeds

| Build | First seed | Seeds | Failures |
|---|---|---|---|
| a6fbe7e6 | 8700000 | 365 | 0 |
| 9a9a22cf | 8720000 | 736 | 0 |
| aa840ec5 | 8740000 | 997 | 0 |
| 1da58e4d | 8750000 | 683 | 0 |
| a323d85d, with `maxVisitsPerStep` of 1 | 8730000 | 250 | 0 |
| a6fbe7e6, with a forced overload for half of the time | 8710000 | 250 | 8, each a forced refusal in a check of liveness |

`maxVisitsPerStep` and the thresholds of an overload are not in `tuning`. An unmodified seed therefore reaches no second step, and at most rarely a refusal.

## Changed tests

Each entry of [replaced-tests.md](replaced-tests.md#the-memory-of-connections-and-feeds) from that section on is true, and its test is as strict as before, with these exceptions.

| Test | Verdict |
|---|---|
| `TestBlockedLoopIsNotDisconnected` | **It could not fail** once silence closed a connection only after 16 s. Its repair fails without acknowledgements. |
| `TestSmallRequestsSurviveRestartsIfAllLinksLoseJumboFrames` | **It passed only through its new downtime.** The former timing is an expected failure again. |
| `TestKnownIssueLoadAboveTheColdCapacityFails` | Its removal is justified, but the open issue D42 now has no expected-failure test. |
| `TestFeedsOfManyGatewaysStayWithinTheMemoryLimit` | It covers only format 7. In format 6, D28 remains, without a test. |
| The simulation's `sendWrite` | Stricter: a write that ends with `ErrOverloaded` must never appear. |
| The simulation's dial of a stopped node | It is always refused, so only the expected failure of N543 covers a restart without a refusal. |

The new tests of `transport`, `frontend` and `grpcserver` use real time only to wait for conditions. Each passed 8 to 60 runs at the lowest priority on busy CPUs.
