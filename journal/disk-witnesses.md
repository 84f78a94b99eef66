# One sequence number per disk

## Problem

A replica that restarts with an old disk can vote twice or forget an acknowledged entry. The plan had
witnesses remember three values per replica: incarnation, term and highest acknowledged committed index.

## Options

1. The plan. A coordinator would hold 900 such records for 300 shards. It misses a rollback that lost only an
   acknowledged, not yet committed entry, which a leader may still count toward a majority.
2. One number per node. All Raft state of a node is in one log, so the count of its fsynced writes covers every
   term, vote and entry of every replica. It never decreases, even when an uncommitted suffix is overwritten.

## Decision

Option 2. Every Raft message carries (disk, incarnation, number at start, current number), about 25 bytes.

- The check is continuous. A witness that was down during a node's start drops that node's first message if
  its starting number is too low, and tells it.
- A delayed message of the previous incarnation looks the same to a witness. So the witness only reports what
  it remembers, and the owner of the disk decides.
- The number is raised only after the check has passed. Otherwise a node that crashed repeatedly during its
  check would count its way up to the witnesses' value.

The cost is granularity: damage to one replica replaces all replicas of that node. They share a disk, so that
is usually what has happened anyway.
