# Deterministic simulation

## Problem

The promises rest on narrow races: a deposed leader that still reaches the sequencer, a write that
arrives after its retry, a fence and a late abort. Tests with real processes meet those rarely and
cannot repeat them. All protocol code runs on an event loop, so a seed can drive `node.Start` itself.
`docs/testing.md` says how to run it.

## Decisions

**Real Pebble, not a model.** Pebble has goroutines, which could decide what a crash keeps. Memtables
are 64 MiB (4 MiB for the catalog), so Pebble flushes only when the node asks and waits, and its
compactions change no content. A crash keeps none or all of the unsynced data, because `CrashClone`
with any other percentage iterates over a map. The worst bug below was in how `mvcc` uses Pebble's
memtables; a fake store would have hidden it.

**A crashed process keeps running, detached, on its old file system** until it has closed its files.
Otherwise every crash leaks Pebble's goroutines and manual memory. This needs no hook in production
code, and it tests `Close` from arbitrary states.

**An oracle of its own.** `internal/bench/checker` assumes one writing process per key, conditional
writes only, and keys from its data set. The simulation needs unconditional puts, which expose a
write that applies twice, and it has one observer with one clock. `oracle` shares the rule names and
checks every answer against the union of acknowledged writes and watch events.

| Source of the complete change log | Result |
|---|---|
| A hook in the shard's apply | Not built: it would trust the code under test. |
| A permanent watch of all keys | Not built: it would keep every shard closing revisions, so no shard is ever idle. |
| A watch of all keys before each compaction and at the end | Chosen. If a shard is down, the compactor sometimes compacts anyway. A list then restarts the log, and keys with a TTL or an unanswered write are unchecked in between: 6,388 such ranges in 10,000 seeds. |

**The fault phase ends on counts, not on time.** A fixed duration with a traffic threshold would fail
seeds whose faults happen to overlap for most of it. A seed runs until it has 120 changes, 60 reads,
20 pages, 60 events, 4 faults and a move, and fails after 3 simulated minutes.

**Several events per batch.** The world first ended the batch after every event. The real driver does
not, and Raft's state then runs ahead of the last `Ready`. `BatchRate` restores that.

## Bugs found

| Bug | Seeds | Fix |
|---|---|---|
| A graceful stop could corrupt a replica for good. `Store.Close` changed the cache owner while an apply was running. That apply then believed that the memtables held no version of its key, compared against an old version, and the stop flushed the wrong result. Clients saw lost events and wrong versions. | 1 of 1,500 | `Close` is removed: every `Open` takes a new owner. |
| A healthy node quarantined its whole disk. An export read waited for the disk until its move was aborted and discarding had resumed; the host took `ErrCompacted` for damage. | 3 of 1,000 | The export is refused. |
| Writes to a healthy shard ended as unavailable. A retry searched from the gateway's known revision, which can be a second old and so below a compaction. | 2 of 1,000 | It searches from the compaction revision at the earliest. |

The first was noticed because one seed failed under three unrelated hazards. It then passed after
unrelated commits, since any change shifts the schedule. Long runs now use a copy of the tree.

Reading `replication`, `shard` and `shardclient` beforehand had found none of the three.

## Hazards

One overlay build holds all substitutions, and an environment variable selects one. The counts are
failed seeds of seeds run, on 8 workers that stop after the third failure. A fault name means that
the test passes `--fault`.

| Hazard | Fault | Failed | First rule |
|---|---|---|---|
| Confirmation ignores the term (a forwarded ReadIndex) | deposed leader | 5 of 13 | wrong read |
| No confirmation | deposed leader | 3 of 15 | wrong read |
| Re-proposed revision | leader transfers | 4 of 12 | missing event |
| A read overtakes an unapplied write | | 10 of 10 | wrong read |
| The leader closes before it applies | | 10 of 10 | missing event |
| A follower closes before it applies | | 10 of 10 | missing event |
| A scan does not wait for the close | | 8 of 10 | wrong list |
| No sequencer write-back | | 9 of 12 | real-time order |
| A member starts from its peers' counters | restart after an offer | 10 of 10 | real-time order |
| An epoch opens without stopping a majority | stale sequencer members | 3 of 180 | real-time order |
| An epoch opens below the ceiling | | 7 of 47 | real-time order |
| Late first attempt | | 7 of 11 | applied twice |
| An attempt of another term is accepted | | 3 of 124 | phantom write |
| An attempt of another ownership is accepted | stale routing | 4 of 47 | applied twice |
| No deduplication | | 7 of 15 | phantom write |
| Stale unfence | | 6 of 23 | liveness |
| Activation before the copy is confirmed | | 4 of 19 | stale write |
| A write after the fence | | 9 of 11 | stale write |
| A scan above the fence | stale routing | 6 of 12 | wrong read |
| Expiry ignores the revision | | 4 of 29 | phantom write |
| Progress overtakes events | | 10 of 10 | watch order |
| The merge ignores a lagging shard | | 10 of 10 | missing event |
| A gap in a feed is ignored | | 7 of 10 | missing event |
| A watch skips discarded events | | 4 of 15 | missing event |
| The cache is dropped under a running apply (the first bug) | graceful restart | 3 of 144 | replicas differ |
| The cache keeps a cleared span. This replaces the previous hazard, which is harmless since 045b0a7: a cache miss no longer skips unflushed versions. | | 2 of 60 | false conflict |
| No witness check | old disk | 10 of 10 | old disk accepted |
| Acknowledgement before fsync | | 9 of 10 | intact disk replaced |

The second bug, planted again, failed 3 of 128 seeds, and 3 of 2,284 after the move's tail began to
come from memory. That is too slow for CI, so it is not in the list.

## Wrong guesses

- Uniform random faults were expected to find the named hazards. They found most, but not these:

  | Hazard | Random faults | What it took |
  |---|---|---|
  | An epoch opens without a stop | 0 of 400 | A replaced coordinator, a slow member and a gateway that reaches only those two. The members are the catalog's voters, so most learn of the epoch by committing it. |
  | A member starts from its peers | 1 of 400, then 0 of 700 | A scripted restart between an offer and its write-back. Any other completed allocation repairs the counter. |
  | A scan above the fence | 1 of 400 | A late release together with a gateway whose routing is late. |
  | The first bug, planted again | 0 of 500 with graceful restarts only | A slow disk during the stop. |

  A rare catch shows a state that the faults seldom reach, so each became a fault of the usual mix.
- The first versions never ran the code between two chunks of a move, a snapshot or a page: 14
  small keys fit in one. The chunk sizes are now options that seeds vary.
- The target was 0.2 CPU-s a seed. It costs 0.33 (3,277 CPU-s for 10,000 seeds on a shared machine),
  for about 7 simulated seconds and 40,000 events. The profile is flat: allocation 20%, applies 13%,
  Pebble flushes 8%, opening databases 6%, the catalog's JSON 4%. No optimization was tried.

## Runs

Seeds 1,001 to 11,000 at commit `ee7d84e`, with no violation: 19.5 simulated hours, 61,532 faults,
2.1 million changes, 4.2 million events, 676,000 pages, 70,838 moves, 16,809 snapshots, 10,344
sequencer epochs and 938 quarantined disks. Another 9,900 seeds at `7f102bf` had none either.

## Later runs

25000 seeds from 100000 on, at eeccdf5, found no violation.

Seeds 1 to 100,000 at commit `c7cb140` had no violation: 209 simulated hours, 611,302 faults, 21 million changes, 40 million
events, 6.9 million pages and 838,042 moves. The run took 38 minutes on 18 cores.

At `bed701e`, 3 of 25,599 seeds violated liveness. All three were bugs of the simulation's faults and clients; no check
or timeout changed. With the fixes applied to that commit, the three seeds pass.

| Seed | Cause | Fix |
|---|---|---|
| 42392 | Two injectors started one node on foreign disks 9 ms apart. The second start crashed the first process, which then could not close its files. | A machine has one foreign process at a time. |
| 60399 | A client sent a delete to the partitioned gateway five times in a row, for 25 s each. Its key existed for 135 of 180 s, so restores were refused, correctly. | A retry uses another gateway. |
| 72223 | A gateway crashed with an open put. The client repeated the put elsewhere and deleted the key, and then the first request arrived. Each request applied once, and nobody deleted the key again. | The client keeps deleting a key with an unanswered put. |

Such a late write could also apply after the ingest's history has been replaced, and would count as a phantom. No seed
showed that; the workload now waits for it.

At `a532c21`, 4 of 100,000 seeds failed, from three bugs in the product: see [disk-witnesses.md](disk-witnesses.md) and
[liveness.md](liveness.md). Seeds 1 to 100,000 pass at `1af5e38`, and again with the forced takeover that followed it.

## After relays, the table of peers and the resident cache

**Nondeterminism.** A few percent of the replays with near-full disks diverged. The first guesses were Pebble's asynchronous
deletions and its disk usage; both were wrong. A log of each scrubbed file showed two tables with swapped numbers. Pebble's
scheduler counts a compaction only after it has started it, so two parts of a manual compaction overlapped despite a limit
of one. A scheduler of our own would fix that too, but production does not need an exact limit. A database with a limit of one now
does not split its compactions. Afterwards 1,530 pairs of replays agreed, a third of them with near-full disks.

**Tests that had lost their effect.**

| Hazard or test | Cause | Change |
|---|---|---|
| `wiped-witness-counts-without-marks` was not caught | The partitioned node reached the absent witness through a relay. | The partition includes the relays. About 1 seed in 20 fails. |
| `crash-looping-node-receives-replicas` had two seeds | Few random crash loops attract a replica. | The first loop of each run does. 7 of 7 seeds fail. |
| One shard and eight disagreed | The script compared stored values, and the clusters activated checksums at different times. | It removes correct checksums. |
| A false `unsettled` | Moves for magnified traffic were exempt, but not the leader transfers that follow them. | Each such balancing transfer accounts for one term. |

**Mixed seeds.** 3 of 73,329 failed, all for liveness and all from bugs in the product.

| Commit, seed | Cause | Fix |
|---|---|---|
| `299eea3`, 90909 | A leader of four voters bypassed its relay, so that two followers would replace it. They were no majority, and the relay, with a longer log, refused them its vote. | The leader transfers to a relay that is a voter. Ignoring relayed responses was rejected: with slow links between all voters, none could lead. A relay outside the group is not covered. |
| `b070da9`, 241976 | A slow gateway's first late replies ended the silence 200 ms before a ping raised the round trip, which restarted its 7 s. | Only fast replies, or 700 ms without suspicion, restart that time. |
| `b070da9`, 263314 | In format 3, copied replicas learn positions from pre-votes. A learner that had missed its promotion neither sent nor received one, so the group never had a leader again. | Leaderless groups in format 3 also exchange pre-votes with learners. |

Seed 660026 at `c3a2824` has no fix. In format 3, a suspect replica has its leader's term confirmed by the voters of its own
configuration. If it missed the removal of one, it waits until the operator accepts its disk, while the shard keeps serving. A rising commit index
would not be a safe substitute, because delayed messages of a deposed leader can show one. Format 4 asks the leader instead.

The pre-votes of learners at first raised the bounds too. In seed 724730 a learner had the longest log, so no voter could win. They no longer count.
