# The quorum sequencer

## Problem

Revisions must be unique across all shards and follow real time, without trusting clocks. Every
shard round and every list needs one, so the allocator is on every request's path and a failed
coordinator must not pause it.

| Option | Verdict |
|---|---|
| A hybrid clock in each shard | Wrong. Poll shard 1 (at 99), write A there (100), write B on shard 2 (90): a list at 99 shows B without A. Not built. |
| One counter on the catalog leader | Each leader failure stops all shards for an election, and without leases each allocation needs a quorum round anyway. Not built. |
| A counter on each coordinator, majority of offers | Chosen. One round trip, two with a failed member, and no election. `internal/sequencer/doc.go` has the argument. |

All numbers below come from `go test ./internal/sequencer`, in simulated time with a one-way delay
of 0.1 to 0.5 ms. Each "without" figure is the same test with that one mechanism removed.

## Decisions

| Mechanism | Without | With |
|---|---|---|
| Suspect a member that missed the 4 ms hedge delay (one member paused; allocations slower than two round trips) | 100 of 100 | at most 1 |
| Only a timely reply ends a suspicion (one member's replies 20 ms late; same count) | 52 of 100 | at most 1 |
| A lone read waits 20 ms before it hedges (a random member stalls 0 to 15 ms; idle reads above the last write) | 515 of 1,000 | 0 |
| The first start in an epoch begins at the epoch's base (revision after 20 small writes in a new cluster) | 536,871,224 | below 1,000 |
| Members tell clients to pace, 20 µs for each client seen in the last second (100 clients in a closed loop; requests at one member) | 135,000/s | 50,000/s ± 10% |

**Idle reads.** After a write the counters are, say, 8, 9 and 10, and the write got 9. A read that
hears all three reports 9. One that gives up on the first member must report 10, since it cannot
know that nobody took 10. That is correct, but upstream tests compare a list's revision with the
last write's. The first version used 4 ms for every allocation, which an ordinary scheduling delay
exceeds. The longer delay applies only while no other call waits, so it costs a lone read 20 ms once
when a member pauses, and nothing when a member's connection closes. A stall beyond 20 ms still
moves an idle read. A third message that tells a member that its offer was not taken would remove
the rest; it adds half again as many messages and was not built.

For the same reason, a hedged allocation keeps its choice when the missing offer arrives and would
allow a lower one: the other counters are already being raised.

**Busy allocations.** On separate machines a majority answered in 3.5 ms, but an allocation took 6.0, because it waited
for the slowest member. An allocation of four or more writes now hedges after 1 ms, and may still take a lower offer that
arrives later. With one coordinator's host overloaded, read p50 went from 22.1 to 19.6 ms. I took that for a general gain.
On quiet hosts, hedging at once raised p50 from 14.8 to 15.4 ms and lowered p99 from 42 to 37, so it only buys the tail.
The price is that a store which falls idle after such an allocation may report more than its last write: 30 of 200
simulated cases with one member up to 3 ms late, when the threshold was two writes.

[Later](jitter.md), an even number of members got a smaller quorum of offers.

**First start.** A fetch-and-add at every start puts the three members of a new cluster 2^28 apart,
and each hedge then jumps to the next one. The catalog records whether a member has ever started in
the epoch. If not, no process has answered for it, and the base is its true counter.

**Ceiling step.** 2^28 lasts 5.6 minutes at 100,000 writes/s (8 values a write) and is raised at the
halfway point. 2^53 allows 33 million restarts; 30 years at that write rate use 8% of it. With 2^32,
a member that restarts once a second would exhaust the range in 24 days. These are calculations.

**Messages.** Requests and replies are one-way, so an allocation has one timer instead of three RPC
timeouts. `BenchmarkAllocation` takes 11.2 to 12.2 µs for a whole allocation (client, three members,
encoding and the simulator) on a shared AMD EPYC. A refusal names the member's epoch and members, so
clients follow an epoch change without waiting for their paced catalog poll.

## What the tests catch

The fault test has 60 seeds with loss, duplication, reordering, pauses, restarts and replacements.
3,000 seeds also passed. Planted defects:

| Defect | Seeds that fail, of 60 | Other test that fails |
|---|---|---|
| Take the lowest offer | 50 | |
| Skip the second round trip | 50 | |
| Accept a floor above the ceiling | 56 | `TestAdvanceWaitsForCeiling` |
| Restart from the base | 9 | |
| Open an epoch without stopping a majority | 0 | `TestOldEpochCannotCompleteAfterNewOne` |
| Count a reply of another epoch, or keep replies across epochs | 0 | `TestRepliesOfDifferentEpochsDoNotCombine` |
| Treat any reply as an offer | 0 | none |

The guess that random faults would find the epoch defects was wrong, so they have directed tests.
The last row is harmless as the code stands: acknowledgements of a floor exist only after the choice
is final.

## Limits

An epoch change needs a majority of the old members with their original disks. If one coordinator
loses its disk and a second is down, allocations wait until the second returns.
