# The leads on coordinators, logs and recovery

These suspicions came from reading, or from one run. None of them turned out to lose a write or to answer wrongly.

## Results

| Lead | Result |
|---|---|
| A move within a zone passes through four voters, two of them in that zone | Refuted. The successor takes over the vote in one joint change, and both configurations have a majority in the other zones. `TestZoneCanStopAtAnyStepOfAMoveWithinIt` passed 300 seeds, half of them for the catalog. They stopped the zone beside 225 learners and in 56 joint configurations. Status therefore needs no warning. |
| A cluster does not form over a round trip of 1.1 s | A bug, and fixed: [N960](bugs/N960-distant-nodes-found-no-cluster.md). |
| D79: [a division by zero at a start](bugs/J29-division-by-zero-at-start.md) | Not reproduced in 217 further starts of a killed real node, four in five of them with at most 32 MiB free. 113 exited with `no space left on device`, and none panicked. |
| D85: a move to a dead destination outlasts changes of the controller | Already fixed: each coordinator times the outage. `TestMoveToADeadDestinationIsAbortedDespiteChangesOfTheController` covers it. |
| D88: a recycled short segment | A bug, and [fixed](bugs/D88-short-segment-is-recycled.md). |
| D89: a successor on three small disks | Reproduced, and [open](bugs/D89-successor-of-three-different-logs.md). |

## Seeds

| Seeds | Trace |
|---|---|
| 23 and 59 of the range-delete tests | A mistake of the test. Its moves waited until no gateway had an open request, beside clients that never pause and 3% of delayed messages. Seed 23 never started a move. [Both pass](replaced-tests.md#the-moves-of-the-range-delete-tests) without that condition. |
| 1012366 on 25960d19: a write stalls for 10 s under lasting link faults | No answer was wrong, and the shard served throughout. One gateway's round trip rose to 0.4 s while about 20 writes were queued there. The drawn backlog of 16 bytes allows one open write, so they took a round trip each, in order. Production has 4 MiB. The simulation exempts a slow core from that backlog, but did not exempt this gateway. It is not changed, so such a seed can recur. |
| Those of D41 and D54 | They had been [traced](rare-seed-failures.md#twenty-failures-of-liveness), and were not replayed again. |
| 5 of 30 seeds of `TestRangeDeletionSucceedsOverSlowLinks`; 2 of 17 before that change | A regression, and partly fixed: [N1020](bugs/N1020-distant-gateway-fails-range-deletes.md). |

The simulated network reports a refused message at once, whereas a real node closes the connection 200 ms later and the next messages share the new one.
A simulated cluster with a round trip of 0.4 s from its start therefore did not form: its coordinators' refused queries failed each probe. Three real ones did.

## The leads of the review of v0.6.0's design

| Lead | Outcome |
|---|---|
| 1: repeated erasures | [D22](bugs/D22-any-client-starts-an-erasure.md) |
| 2: an erasure behind a stopped backup | [N702](bugs/N702-erasure-waits-for-a-stopped-backup.md) |
| 3: a refused read-ahead | [N703](bugs/N703-refused-read-ahead-is-queued-again.md) |
| 4: the feed of the node watches | [E28](bugs/E28-dead-shard-denies-healthy-volumes.md) |
| 5: distinct label keys | [E25](bugs/E25-distinct-label-keys-stall-watches.md) |
| 6: a gateway's short pause | [N627](bugs/N627-gateway-pause-duplicates-node-ports.md) |
| 7: stalled watchers | [E24](bugs/E24-starting-informers-exhaust-memory.md) |
| 8: a prune beside a damaged base | [N661](bugs/N661-prune-deletes-the-last-intact-base.md) |
| 9: a cached KMS error | [N681](bugs/N681-transient-kms-error-ends-all-watchers.md) |

## Untried

| Lead | Reason |
|---|---|
| Lead 10 of that review: a burst of client calls delays the peers' replies | It suggests only a delay. |
| D86: a watch that stayed 200 s behind | It needs 1,001 nodes. |
| D87: [slow raises of the ceiling, and a retired connection](protocol-review-13.md) | The code of both is unchanged. The first only delays a leader's transfer, and the second costs one call's timeout. |
| [D17](bugs/N5-upgrade-from-v0.1.0-diverges.md), [D21](bugs/D21-false-alarm-of-a-former-leader.md), [D62](bugs/D62-shard-waits-for-its-longest-log.md) | No new idea. The stored data cannot distinguish the harmless case from the harmful one. |
| [D63](bugs/N229-recovery-selects-small-disks.md), [D65](bugs/D65-very-distant-follower-is-never-safe.md) | No small fix is known. One needs free space in the confirmed reports, and the other a probe that outlasts a status call. |
