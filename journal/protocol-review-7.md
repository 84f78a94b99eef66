# Seventh protocol review: the speed work that can change an answer

A model that had written none of it read the changes after 14b5503 to watches, lists, the value cache, the gateway's reuse of memory and
checksums, and tried to construct a wrong answer, a skipped event or a panic. It found no wrong answer and no skipped event.

## Findings

| | Case | Result | Fix |
|---|---|---|---|
| 1 | `kshard recover catalog` writes to a disk. | It panicked since 4ec4cd9: the log writer read the clock, which an offline store's loop lacks. `TestInterruptedMovesSurviveALostMajority` failed. | Only a delayed write reads the clock. |
| 2 | Without epoll, as on macOS, a signal reaches a parked gRPC worker. | Its wait ended, which a test shows. By reading, it then deadlocks with an event loop that is running that worker. | The wait continues after a signal. |
| 3 | 600 unread responses with one large value | They are now charged once, so the test of that limit had no refusal. | The test reads 600 keys, with the same assertions. |

## Why the other cases are safe

| Mechanism | Case | Reason |
|---|---|---|
| Lists of unchanged scopes | TTL expiry | Expiry is a write in a round, which declares its scope. |
| | A source replica that has not applied the fence | A write at the destination has a base above the fence, so that replica cannot close the bound unfenced. Without such a write its keys are current. Move steps need no declaration. |
| | Restore, recovery, restart of a coordinator | Each raises all bounds: by `RaiseAllBounds`, a new epoch, or the member's first counter. |
| | Leaders of v0.3.0 | Bounds are used only in format 4, and never below the gateway's first revision in it. |
| | A cached count at a revision that is not closed | Its span is inside the unchanged scope. |
| Value cache | A load or fill races with a write, eviction or clear | The key has an entry, or its stripe has a removal after the reader's epoch. |
| | Absence at an old revision | Each stripe has the highest revision of a tombstone without an entry. |
| | History after an import, clear or repair | An import links no predecessor, and an eviction makes the whole chain unreachable. |
| Omitted previous values | Lost update, failover, restore | A value is found by its revision, and one that is missing makes the update a gap. A feed omits only what it has sent. |
| Shared large reads | A write is acknowledged during a request | A read joins only a request that starts after it. |
| Reused calls | Cancellation, timeout, relay | Only a call that its own answer has ended is reused. An operation finishes once, and messages are encoded when they are sent. |
| `ChecksumRevision` | A write or ingest that spans the activation | A leader learns the version with its revision. No epoch sets the value during an ingest. |

Progress reports were [not combined](feed-traffic.md#not-built).

## Runs

| Run | Result |
|---|---|
| Nodes built with the race detector: `TestNemesis`, mass expiry, three watch tests and two live moves | No failure and no race |
| `FuzzHeaderDecoder`, which compares with `hpack.Decoder` | 446,000 inputs, no difference |
| 150 seeds each of concurrent restores, stale routing, lagging replicas and sequencer churn; 40 of each recovery after the fix | No failure |
| A new test of concurrent history reads beside loads, evictions and discards, 60 times | No failure. Of four planted errors it caught one in 10 of 10 runs and one in 1 of 10. The third, a cached count after a discard, has its own test. |

The fourth planted error trusts the cache's absence of an event's previous version. It needs a discard and an eviction within one `ReadChanges`, and no
concurrent test caught it.

## Changed tests

| Test | Verdict |
|---|---|
| `TestDeadShardStallsOnlyItsWatches` | Its bound on memory rose from 1/8 of `BufferBytes` to all of it, with the shared limit. It is now the 5/8 that a topic may hold. |
| The tests of replay rates and `TestBusyTopicBuffersABacklog` | They follow the doubled rate and the shared limit, with the same tolerance for the rate. |
| The tests of the value cache | As strict. They now also cover history and absent keys. |
| The simulation's clients yield to the second and third put of `checkWritable` | A lighter workload for that check of liveness, for the overload in [the sixth review](protocol-review-6.md). The checks of answers are unchanged. |
| The oracle compares values with and without a checksum | As strict: it adds the checksum and compares all bytes. |
