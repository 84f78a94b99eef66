# Send no Raft message before its term is durable

## Problem

With `AsyncStorageWrites`, raft v3.7.0 delays only `MsgAppResp`, `MsgVoteResp` and `MsgPreVoteResp`. It sends `MsgVote` at once, and
two other votes of three elect a candidate whose own is not yet written. A crash then takes the term back. There are two consequences,
each with a test in `replication/durable_term_test.go` that fails without the fix:

1. The replica leads the term again with a shorter log. A follower of its first leadership has the longest log of that term, wins
   the next election and overwrites what the second leadership committed.
2. A delayed vote, granted for entries that the crash has lost, elects the replica in its second campaign.

The election timer checked that no write was pending, which hid most of this. A forced handover skipped that check. The check was
never sufficient, though: the write of the new term starts after it, and can stall too.

## Options

| | Option | Result |
|---|---|---|
| 1 | Ignore `MsgTimeoutNow` while a write is pending | Guards one caller, and a term can still be led twice. |
| 2 | Request votes at once, and count them only once the candidate's own is durable | Keeps the writes parallel, but leaves the second consequence. |
| 3 | Defer every message behind every pending write | Safe, but the leader's write would precede its followers' for every entry. |
| 4 | Defer every message until its term is durable | Chosen: one comparison in `sendRaftMessage`, and no delay outside elections. |

Only option 4 was built. The candidate and the voters now write in sequence. By itself that made elections on slow disks much worse, because
the candidate's own write had been what kept it from campaigning again during the voters'. Its timeout now starts when the requests
leave, and grows by twice the duration of its own write, up to 5 s.

Mean failover, and terms used, in 20 simulated leader crashes of a group of three (`TestElectionsSucceedWhenAllDisksAreSlow`):

| Each disk operation takes up to | Before | Deferral alone | With the longer timeout |
|---|---|---|---|
| 20 ms | 0.42 s, 20 | 0.43 s, 20 | 0.43 s, 20 |
| 200 ms | 0.74 s, 21 | 0.91 s, 26 | 0.77 s, 20 |
| 1 s | 2.9 s, 32 | 5.1 s, 55 | 3.2 s, 26 |
| 5 s | 19 s, 53 | 57 s, 132 | 21 s, 46 |

The test's first bound, 40 terms, was a guess that the old code missed too. [The review](protocol-review-4.md) replaced it with measured ones.

## Everything else that bypasses raft

Read against raft's source. None needed a change.

| Message or state | Why a crash cannot take it back |
|---|---|
| Forced `MsgTimeoutNow`; terms claimed at the sequencer; answers to clients | They need an applied entry of the term, and raft applies only entries that are locally durable. |
| Confirmation reply | It says that the replica has not voted in a later term. A vote leaves after the `Ready` that raises the term that the reply reads. |
| Term and leader in a reply header | The term may be undurable locally. Clients use it only with a leader, whose majority has stored it. |
| Delayed commit notices | To raft they are delayed or lost appends. |
| Responses released without a write | Only the commit index has changed, and no earlier write of the group is pending. |
| Closed notices, snapshot chunks, deletion replies | They describe committed entries. A restart may lower the applied index, but not what is committed. |
| Snapshot installation | The database is flushed first, no apply is in flight, and the acknowledgement follows the write that resets the log. |
| The acknowledgement after a rebuild | It follows the write, and names a committed entry of the recipient's own term. The vote stays in the log. |
| Configuration changes | Every append stores the commit index, so a log with one change knows that the previous one is committed. |
| Log truncation | It stops at the flushed index, which is at most the applied one. |
| `isBeyondLog` | It assumes that a new leader's stored log lacks at most one entry. That is true only since this change. |

## Why 100,000 seeds missed it

A slow disk was a bounded delay that rarely met both an election and a quick restart, and only clients' answers were checked, which takes
two further faults. The simulation now stalls single pieces of disk work and checks Raft's properties at each message.

| Planted error | Fault | Seeds that fail |
|---|---|---|
| No deferral | `stalled vote` | 11 of 25 |
| No deferral | The usual mix | 5 of 600 |
| A response overtakes an earlier write | `stalled disk writes` | 11 of 18 |
| A vote is sent before its write | `stalled vote` | 0 of 150 |
| A vote is sent before its write | `competing candidates`, written for that reason | 5 of 53 |
