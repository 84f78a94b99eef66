# Where an ingest's preconditions are checked

## Problem

A restore or an import changes all shards at once, but only gateways and commands checked for it. Each case below
failed on 4356233, in `internal/node/ingest_races_test.go`, `test/migration` or the simulation.

| Case | Result |
|---|---|
| A takeover reads the catalog, the first restore finishes, and the takeover continues | It is accepted, and resets the shards |
| A watch from an old revision, on a gateway without coordinators | New events and no error |
| A list that started before the copy; a point read through a stale gateway | 15 of 16 keys; a key of the unfinished ingest |
| A list or a watch at a revision of the empty cluster, after an import with lower revisions | A partial list; a watch that never reports the objects |
| A key is created and deleted between the emptiness check and the reset | The reset deletes both events, and no watch expires |
| `kshard backup` onto an existing file | It is replaced, whatever it holds |

Three more were found only by reading: a late duplicate of a batch could recreate a deleted and discarded key, a retried
write could apply twice because the reset deleted its request ID, and two copies of one `Begin` could get different
answers, so that one opened the cluster while the other stored objects.

## Options for hiding an ingest

None was measured. They differ in what they can guarantee.

| Option | Result |
|---|---|
| A gateway distrusts any revision above its view's ceiling | No format change, but a cut-off gateway can only stall, and every raise of the ceiling delays watches. Rejected. |
| The command sends a finish to every shard | A command that dies leaves some shards open. Rejected. |
| **A replica compares its view with its log** | The reset in the log proves that an ingest began, so the replica serves nothing until its view has the finish. The catalog stays the only commit point, and it works with gateways of v0.2.0. |

The leader then logs a seal: a discard at the history floor, and a write without a mutation at the revision that the finish
allocated. Both entries exist in format version 2. After the seal, the state machine refuses batches and earlier revisions.

## Wrong guesses

- **Expire everything that the empty cluster issued.** That is the simplest rule, but a restart of the coordinators adds
  2^28 to the revision, so most imports into a restarted cluster would make every client relist. The catalog keeps
  the source's last revision instead, and the revisions between it and the finish expire.
- **A watch's start revision decides whether it survives an import.** The simulation failed 3 of 400 seeds: a watch that
  started in the source's history had advanced with the empty cluster. Such a watch now expires, and cached history is dropped.

## Limits

- A client that listed the empty cluster within the revisions that an import keeps looked like a client of the source.
  The import [now expires those revisions](linear-import.md#revisions-that-both-clusters-have-issued) after all.
- Two backups check the file directly before their rename, without a lock. A lock on the directory would deadlock
  with a `flock` around the command.
