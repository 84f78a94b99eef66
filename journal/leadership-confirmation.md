# Confirm leadership with a message of our own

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
3. Let the sequencer confirm leadership, which saves a round trip. Not proven, and not built.
4. Leader leases. They make safety depend on clocks.

## Decision

Option 2: about 60 lines in `replication/confirmation.go`, with nothing to forward. `MsgReadIndex` and
`MsgProp` are still dropped on receipt. A round that has writes and no reads sends no confirmation, since
committing its entry is one.

Followers learn a closed revision from the leader only after the round's index is applied. Publishing at
confirmation time would be one fsync sooner, and wrong: if the entry at that index is uncommitted, a leader
of an earlier term with a longer log can still be elected and commit lower revisions after it.
