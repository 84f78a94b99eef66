# Sixth protocol review: what the fourth and fifth left open

A model that had written none of it read the fixes of [the fourth](protocol-review-4.md) and [the fifth](protocol-review-5.md) review, and
traced the rare failures of random seeds.

## Findings

| | Faults | Result | Fix |
|---|---|---|---|
| 1 | A record starts 8 bytes before the end of a sector, and a power loss keeps only that sector. The recycled file had a record at the same offset. | The checksum does not cover the address, so the old record was replayed and rolled the log back. It took 1 of 6,500 seeds, and v0.3.0 has it too. | Replay ends at such a record, whose first required segment is below the checkpoint's. |
| 2 | A block-level rollback on three combined nodes. The write's other holder starts 2 to 10 s after the rest. | v0.3.0 refused the disk, and the deleted grace period had ended that. | The period and its test are back. |
| 3 | A copy from before its node founded a shard | The replica was founded again without a guard, and elected a stale peer. | Each new replica has a guard, until the disk has all those of a catalog state that was read after its start. |
| 4 | A copy from before a membership change. The removed replica does not know of it, and the third has not applied it. | The guard did not wait for the successor, which had the only copy of a write. | A follower answers once it has applied its commit index. Its log with the last step of a change implies the commit of the step before. |
| 5 | Five replicas. A copy lacks a vote for a paused candidate, and catches up with the old leader. | The candidate won with the lost vote and a stale voter's. | The leader commits an empty entry before it answers. A majority then refuses that candidate. |
| 6 | A value's header becomes zero. | It was served. | [A revision from which checksums are required](value-checksums.md#a-zeroed-header) |

Findings 1 to 5 have tests that failed before their fixes. Finding 6 has a test and the hazard `zeroed-checksum-is-accepted`.

Options that were rejected:

- For 1, a checksum that covers the address needs a new format, and leaves old segments as they are.
- For 3, a guard on every later founder would last as long as the process. A shard that lost another founder at its creation would never start.
- For 5, waiting for all voters keeps the copy out for as long as any other replica is down.
- A single gateway is no element of `problems`. Scripts that wait for an empty list would never end on `kshard dev`, so only the text names it.
- A node with the gateway role stays ready while a replica waits. Otherwise one absent storage node could take all gateways from the other shards.

## Failures of the simulation itself

| Symptom | Rate | Cause |
|---|---|---|
| Status differs from the catalog | 3 of 8,000 seeds | The leader had a slow disk, and a follower had applied a change first. The check now needs the version that the leader has. |
| No start after a power loss with a dead coordinator | 1 of 6,500 | The power failed while the only storage node wrote that it had fetched the marks. `IsSuspect` now holds until that write is durable. |
| Three puts of a hot key fail | 1 of 8,000 | With one write in flight for each shard and a lossy network, the clients overloaded the gateways, which refuse their oldest requests. They now yield to the second and third put. |

## Changed tests

| Test | Verdict |
|---|---|
| `TestElectionsSucceedWhenAllDisksAreSlow` | Stricter at each delay. |
| `TestUnwitnessedRollbackKeepsTheIntactCopy` | As strict. A copy can no longer fork a group unless an operator accepts it, and a second test covers the block level. |
| `wipeNodes` leaves an empty directory | As strict. A missing one is now refused on purpose. |
| `TestSplitAndMergeKeepOwners` removes its rules first | Same assertion. The catalog now checks the controller's preconditions. |
| The operator's timeout in "diverged replica", and two hazards that disable two checks | As strict. The limit for agreement is unchanged. |

## What remains

- [A zeroed sector in the last record after a power loss](log-tail.md) equals a torn write byte for byte. It loses a write only while its other holder is down.
- In format 3, a replica infers its bounds from Raft messages, so findings 4 and 5 remain until the activation. v0.3.0 had no guard.
- A node with an empty disk counts as a failed witness until it has the marks, about 100 ms after it has joined.
- The list of altered records is in memory. If a move's chunk is altered in the leader's entry, a replica that flushes it, restarts and then leads can confirm
  before its first comparison. This comes from reading, and has no test.
