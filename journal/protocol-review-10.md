# Tenth protocol review

A model that wrote none of the code reviewed d93f4f5..c64064c against P1 to P9, the invariants and the upgrade from c3a0061.
It read each protocol change, and compared the refactorings line by line after removing receivers and qualifiers.
It found no lost write, wrong answer, skipped event or permanent stall. It ran no random seeds beyond those of seven hazards, and no upgrade.

## Findings

| Commit | Finding | Fix |
|---|---|---|
| 22704bb, c3299af | The cluster did not settle if one replica's writes took up to 3 s and both others were 600 ms from the coordinators. At one write in 10 s, four minutes had 13, 10, 12 and 18 elections: between two writes, the group returned the leadership that the controller had taken. | 454165e. In 16 other combinations of link delay, disk delay and write rate, no election follows the first minute. |
| 15869d1 | With `GOMEMLIMIT` below the live heap, each MiB of transfers forced a full collection, on the goroutine that also receives heartbeats. | 67326e4, by the reviewer |

## Verdicts

| Commits | Case examined | Why it holds |
|---|---|---|
| c301c4a | A member starts after it was counted as stopped. | `HasStarted` comes from the sealed state, and the seal refuses starts. v0.3.0 answers a stop of epoch zero without effect. |
| c9178d7 | A pre-vote commits a wrong entry. | The sender has applied that index and term, and raft matches the term again. v0.3.0 ignores both fields. |
| c9178d7, 9710067 | Old answers and a newer configuration lower a guard's bound. | A change that completed without the suspect replica left the entry on a majority without it. Otherwise a remaining voter has the entry, unless half of the new voters have lost it. |
| 4ad31a6 | A crash follows the removal of the older name. | Both names are one file, and the newer one has survived a crash. |
| 3317a93 | A lost node prevents the activation. | The recovery replaces the shard first, so the node can be removed. |
| 20228dc | A late success belongs to a closed attempt. | The shard, the term and the attempt must all match. A late refusal is ignored. |
| 0250923, e703ef5 | A read waits in a window during a move or a recovery. | It is validated against bounds from after the wait, and the old owner refuses it. |
| 0250923, 4114bff | An invalid request keeps its early charge. | `rejectCall` releases it. |
| 7ca222d | Other shards take the whole catch-up window. | Each shard may have one message in flight. |
| cb12af5, 4324283 | A manual compaction waits for a disabled scheduler. | `Compact` flushes first, which enables it. |
| c96986c | An unverified large value is sent. | Both callers refuse a value above the same limit. |
| 538d1fc | A prefetched page starts at a wrong key. | Counts with one end and one revision are exact, and a page is used only for an equal request. |
| af24463 | A recycled encoding is still being read. | Only a retained encoding is read without the mutex, and none of those is recycled. |
| 0d0661e | The repeated prepare step changes the source. | It is a no-op for the active move, and the confirmation still precedes the commit. |

5017d8c, a0c19d5, 480dedf, 6551285, a888f46, d65f0ea, 22b5dab, 39d3120 and 43f8fca change only timing, routing or the form of a progress response.

## Changed tests

| Commit | Change | Verdict |
|---|---|---|
| 22704bb | A leader without direct links to a majority has 2.45 s to transfer instead of 0.45 s, to any follower instead of the relay. | **Weaker**, because the product now waits for `transferDelay`. |
| c012b0a | The checker forgets a rolled-back candidate's vote for itself. | **Weaker**, and sound. All five hazards of the two affected faults are still caught within 7 seeds. |
| 129c140 | Busy gateways get the production window of reads. | **Weaker** than its parent, and equal to d93f4f5, which drew no window of two. |
| c4a46d8 | The checks of settling extend the timeout of the fault phase. | **Weaker** only in the time to reach the minimum counts. |
| edde91c | Slow watch readers become fast for the final check. | **Weaker** in liveness only: every event is still checked. |
| 725926e | The promise checker accepts `too many requests`. | **Weaker**, but only for the time and the namespace of a deliberate overload. Three planted errors cover the new rule. |
| 604101d | It deleted the test of a distant gateway's withdrawals. | **Narrower**. That test passed without the change of 39d3120 to `getSequencerLatency`, and so do those of `health`. A unit test covers the other half of that commit. |
| 3317a93, 25a1992 | The test of a late fill in format 3 became one of its refusal. | As strict. It no longer covers the automatic activation after a recovery. |
| 454165e | The stalled disk takes up to 3 s instead of a minute. | Stricter: it fails without either fix. |
| 99faaf2 | The fault repeats until it reaches a log. | As strict: it fails if the log's tail is not rewritten. |
| de9ebf7 | It deleted the test of a stale rebuild source. | 9710067 restored it. |
| 5017d8c, e79d2b5, ee31a06, af24463 | | Stricter |

Ten more fixes were disabled one at a time, and a test failed each time: two each of c301c4a and 22704bb, and one each of 4ad31a6, c9178d7, 3317a93, 5017d8c, 7ca222d and 20228dc.

## Left open

- `TestHeavyClientsHarmNoOther` allows no change of leader, and since 60b6de7 runs beside other jobs. The deleted comment named that as a cause of failures.
- `TestNoNodeIsKilledUnderTheSmallestMemoryLimit` has no ordinary client during the load, so it shows the memory half of P9 only.
- `TestPopulateRangeKeepsContentsAndStaysWithinTheChunks` needs Linux 5.14, which the product does not.
- `latencyComparer` is a second decision of where a leader belongs, now with its own disk penalty and a veto over the controller. The first finding came from that.
  The group should act only where the controller cannot.
- `RejectHint` has three meanings, a chunk request to replica zero is a position query, and a stop of epoch zero is a probe. They need no format, and should become fields or messages in the next one.
