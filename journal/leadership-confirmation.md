# Confirm leadership

## Problem

A read or a close at R is valid only if no other leader existed when R was allocated. Raft's ReadIndex does
not give that: a deposed leader forwards the request to its successor, even with proposal forwarding off, and
then receives a valid answer.

## Options

1. ReadIndex with the term in its context, counted only while still leading that term, and `MsgReadIndex`
   dropped in the transport. This was the plan. It is correct, but only through three guards in three
   places, and each confirmation passes through a `Ready` on both sides.
2. A message pair outside raft: "have you seen a term above T?". A follower answers from the term of its last
   `Ready`, without touching raft. That term is current enough, because a vote leaves only through a `Ready`.
3. Let the sequencer confirm leadership, which saves a round trip.
4. Leader leases. They make safety depend on clocks.

## Decision

Option 3, with option 2 as its foundation. Option 2 came first: about 60 lines in `replication/confirmation.go`, with nothing to forward. `MsgReadIndex` and
`MsgProp` are still dropped on receipt. A round that has writes and no reads sends no confirmation, since
committing its entry is one.

Followers learn a closed revision from the leader only after the round's index is applied. Publishing at
confirmation time would be one fsync sooner, and wrong: if the entry at that index is uncommitted, a leader
of an earlier term with a longer log can still be elected and commit lower revisions after it.

## Confirmation by the sequencer

On separate machines the confirmation was 3.0 to 4.8 ms of a read's 15 to 23. Sending it in parallel with the allocation is
wrong: a successor can be elected after the confirmation and allocate below R, and a client that watches from R then misses
its write. `sequencer/claim.go` has the protocol and its argument. Three details were not in the first sketch:

- A member does not refuse an old term. It only withholds its attestation, so a stale leader that shares an allocation with
  other shards sends them to option 2 instead of failing them.
- A restore writes versions without allocating. A new leader therefore runs one round at once, and ingests only after it.
- That first round also ends the reads of a leader that is cut off from its followers but not from its clients.

| | Before | After |
|---|---|---|
| Read p50 at the reference rates on 14 machines, three alternating runs (with the early hedge and other changes) | 19.8, 22.3, 18.0 ms | 15.9, 18.1, 15.9 ms |
| Write p50 in those runs, with more CPU steal in the second column | 21.0, 24.2, 19.1 ms | 21.0, 25.4, 23.3 ms |
| One machine at 95,000 operations/s, this change alone: read p50, cores | 7.8 ms, 6.17 | 7.2 ms, 6.12 |
| Write failover from a cut-off leader that still answers reads: median of 40 simulated runs | 528 ms | 576 ms |

The simulation catches a member that ignores terms in 5 of 19 seeds, and trust in a restarted member in 2 of 18, each under
the fault written for it. An independent review found no unsafe interleaving, but three guards without a test: the counter
check, the majority and the ingest guard. They have tests now.
