# Packages, health and memory after v0.5.0

## Problem

A review of v0.5.0 found packages with up to six jobs, two scales for ranking replicas, and byte counters that nothing checked.
It estimated that a clean-up would remove 3,000 lines.

## Splits

Lines of source, without tests:

| Package | Before the last split | At 367d3d26 | Extracted |
|---|---|---|---|
| `raftgroup` | 6,110 | 3,910 | `rafthost`, `rollback`, `membership` |
| `coordinator/catalog` | 5,261 | 2,694 | `catalogstate` |
| `coordinator/controller` | 5,063 | 3,164 | `monitor`, `clusterstatus` |
| `storage/mvcc` | 5,981 | 4,848 | `versioncache` |
| `replica` | 6,510 | 6,684 | None. Its state machine would have had to export about 70 names to the leader's code. |
| `gateway/watch` | 4,742 | 4,819 | None beyond `merge`; see [watch-structure.md](watch-structure.md) |
| `simulation` | 6,028 | 6,074 | None. Each fault is a function of the one run. |

The key counts stay in `mvcc`: they use about 50 of its names, and it uses 38 of theirs.

The cluster tests of `raftgroup` need a host, which now imports that package. Three places for them were considered:

| Option | Verdict |
|---|---|
| A shared harness package | It would rename most lines of the tests, and a test of both halves still lacks the fields of one. |
| Tests inside `raftgroup`, with the host behind an interface | A second copy of the host's options and methods |
| **An external test package with `export_test.go`** | Chosen. `rafthost` and `rollback` have few tests of their own. |

The catalog's log holds the names of its commands' types. The twelve that had to be exported keep their old names through a table.

## Health and retries

`health.RankNode` replaced the two penalty scales. The order for scans and feeds is unchanged. Point reads now also avoid a node that
the table finds silent or 750 ms away, and a feed does not switch to such a leader. `Path.IsOverdue` and `health.FindRoundTrip` each replaced three copies.

Two estimates stay outside the table of peers: `pointread.nodeLatency` and the sequencer's suspected members. They react within
milliseconds and include the peer's queue, while the table advances in ticks of 100 ms and tracks the lowest round trip.
The controller's monitor judges nodes by their heartbeats, for the whole cluster, and not by one node's links.

`Task.RunWithRetry` and `Task.WaitUntil` replaced the loops that only repeat a step. Most other loops that sleep are periodic tasks,
or have a deadline and several exits. A delay that doubles is one expression, so it got no type.

## Memory

One tree of budgets for a whole node was not built. Its first step [made the delivery of events slower](watch-structure.md), and
the counters of the log limit backlogs, which overlap: an entry counts in its leader's backlog and in the log's.
`server/process/budget.go` remains the one place that divides the limit.

The risk of separate counters is a leak, which refuses work for good. `Statistics.ListMemoryCharges` now lists seven kinds, and each seed of
the simulation ends only once all are zero on every node. The planted bug `results-stay-charged` failed 4 of 4 seeds. No real leak was found.
Seeds 1 to 500 pass with it. It omits the gRPC server, whose own tests check its budgets.

## Lines of source

The count covers the Go files under `cmd/` and `internal/`, without `_test.go`, with comments. Each commit's net change
(`git show --numstat --no-renames`) is assigned whole to one row, by its subject.

| | Lines |
|---|---|
| v0.5.0 (b99bb6da) | 95,647 |
| New features | +8,778 |
| Speed and scale | +2,713 |
| Load generator, simulation and scale simulator | +1,961 |
| Bug fixes | +1,337 |
| Splits, failpoints and package comments | +2,259 |
| Coordinators as the only witnesses | +36 |
| Code for programs before v0.5.0 | −370 |
| 367d3d26 | 112,361 |

**The target of −3,000 was missed.** The three last rows of changes, which are the clean-up, add 1,925 lines.

- A split costs 60 to 100 lines of imports and comments on exported names.
- The witness lists of format 5 stay until v0.5.0 is no longer the previous release. So do `raftgroup/format5.go` and the guards of
  versions 4 and 5 in messages, because a v0.5.0 node that has yet to learn the active version sends version 3.
- `deadcode` found eight functions, of which one was obsolete and seven serve tests. A search for unread fields and methods found one more field.
  A search for repeated runs of five lines found mostly imports, flags and `Code` methods.
