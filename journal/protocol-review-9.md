# Ninth protocol review: the last changes

A model that had written none of them read the commits from 6db2681 through 1319e59, and the fixes of the
[seventh](protocol-review-7.md) and [eighth](protocol-review-8.md) reviews. It found no lost write, wrong answer or panic. It ran
single unit tests, and no seeds or real processes. Nobody else has reviewed its own fix.

## Finding

| Case | Result | Fix |
|---|---|---|
| In format 3, one voter is down, another has a damaged database, and a learner lags. | Since c3a2824 that learner sends a pre-vote at each tick, and a rebuild copies from the last sender. The test copied the learner four times while the group had no leader. | After a copy that was too old, that peer's pre-votes displace no other source. The test now copies it at most once. |

## Read without a finding

| Change | Why it holds |
|---|---|
| A stop fails the reads of running compactions. | An error that Pebble ignored would drop keys. A new test closes the database at each table read of a compaction with blob files and range deletions. No key changed in 152 cancellations; the committed size has 86. |
| The scan after a start during a move or an ingest | It delays only a confirmation. The applied state does not depend on it. |
| Relayed notices and confirmations | Each carries its index or number, so their order does not matter. |
| The flush before a stop | It ends after 10 s. The stop has 60 s, and the shipped unit and pod allow 75. |
| Queued prefetches | A queued scan reserves no memory, and a shortage closes speculative lists. |
| Padding of a partial response | Only an error status follows it, so no client takes it for a short list. |
| Pre-votes from and to learners | They change no term, count in no tally and postpone no election. The bounds of a copy never waited for a learner's answer, so omitting it removes no guarantee. |
| An empty list of marks is stored | It is written only when the node stops lacking marks anyway. Its test covers the write, but not the power loss. |

The relay of reads at the coordinators [stayed an experiment](tick.md#scale), and was not reviewed.

## Changed tests

| Test | Verdict |
|---|---|
| `checkWatchExpiry` | Weaker: a watch on several types may expire for any key. `findDiscarded` did the same in v0.3.0, whose manual promised more. |
| `checkSettling` | Weaker under magnified traffic: for 30 s after a change of the routing table, each balancing transfer excuses one term. |
| The equivalence of two clusters | As strict for clients. It removes only a checksum that is correct. |
| The limit of unread responses | As strict, with distinct keys |
| The partition around a wiped witness | Stricter: no relay reaches the informed witnesses. |
| Crash loops and bounds of watches | Stricter |

## What remains

Both come from reading.

- A supervisor that kills a node 10 s after SIGTERM can do so before the transfer of its leaderships, which then costs an election.
- A pre-vote names no configuration. So in format 3, a copy from before a membership change waits only for the voters that it knows. If a
  removed voter returns and answers, a new voter's entries are not among the bounds, and only the witnesses' marks protect them.
