# At-most-once retries

## Problem

The plan bound each attempt to a term and an ownership epoch, and allowed a resend only after a refusal or a
change of either. Two cases were left over:

- A connection resets while the leader stays. The gateway may not resend, so every write in flight ends as
  `Unavailable`, although nothing failed for more than a few milliseconds.
- A duplicated message. The first copy fails its compare and is answered; the key changes back; the second
  copy succeeds. A request ID stored with versions does not help, since the first copy stored nothing.

## Options

1. Accept the errors, and rely on TCP never to duplicate.
2. Log failed compares too, with their request IDs. Every conflict then costs a stored record and its
   garbage collection.
3. Keep a table of attempts per gateway in the leader's memory. An attempt is valid in one term only, so the
   table needs no disk. Each request names the oldest attempt that its gateway still awaits, which bounds it.

## Decision

Option 3, in `shard/session.go`: one map insertion and deletion per write. Any copy of an attempt may be sent at
any time. The attempt numbers are per shard, because one counter per gateway would let a dead shard pin the
tables of all others.

The ownership epoch became an inequality. An attempt carries the catalog version that routed it, and a shard
refuses it if it acquired the key at a later version. Splits and merges then need no epoch of their own.
