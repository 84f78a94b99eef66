# Raft and Pebble as the shard database

## Problem

A shard must order writes by a revision that comes from outside, tell readers when a revision is closed,
stream its changes, and import another shard's history with the original revisions. Its memory must not
grow with its data.

## Options

The costs are from the component survey that preceded the project (1.5 KB values, one shared VM), not from
full implementations.

| Option | CPU per write | Why not |
|---|---|---|
| An etcd cluster per shard | 367 µs over 3 members | It assigns its own revisions, so a second mapping would be needed, and it holds every key in memory. The target is a tenth of this cost. |
| PostgreSQL per shard | Not measured | Failover that never loses an acknowledged write needs another consensus layer anyway. |
| Raft, with an in-memory B-tree and a value log | 7 to 12 µs per replica, without garbage collection | Memory grows with the key count, and value garbage collection, snapshots and recovery would all be new code. |
| Raft, with Pebble | 48 to 68 µs per replica as configured there | Chosen. |

## Decision

`go.etcd.io/raft/v3` with asynchronous storage writes, and one Pebble database per replica.

- **Pebble's own log is off.** The Raft log is the only thing that is fsynced on the request path, and it is
  shared by all replicas of a node. Each entry's batch also stores the applied index, so after a crash the
  database is at some earlier entry and the log supplies the rest.
- **One database per replica, not per node.** Deleting a replica or installing a snapshot is then a
  directory operation, committed by one log record. The price is a memtable per replica.
- **Compaction steps are log entries.** A local garbage collector would be cheaper by a few entries, but
  replicas would then differ in what history they hold. With identical replicas, a move can continue from a
  new leader's cursor, and a retried write gets the same verdict on every replica.
- **Values are compressed once, in the gateway**, so the log, the network, the cache and Pebble all handle
  a third of the bytes. See [value-compression.md](value-compression.md).
