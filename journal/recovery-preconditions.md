# Recoveries that lost data and reported success

## A late write of a fill

Only the gateway checked that a fill was unfinished, once for up to 1,024 writes. A gateway that was paused during the call
wrote the rest after clients had deleted those keys: 2,600 to 5,100 of 10,000 came back.

| Option | Verdict |
|---|---|
| One request ID for all fills of a key, so that the search for a retried write finds it | No new format, but a key that `--empty` had skipped could still appear. Not built. |
| The finish seals the sequencer's epoch, and the leader checks its view | The check stays outside the state machine, and all shards pay an epoch change. Not built. |
| A reset with an ID, as in an ingest | A late reset would delete a shard that serves clients, unless a further record forbids it. Not built. |
| **A fill's writes carry routing version 0, and a log entry raises the spans' version to 1** | Chosen. The state machine already refuses a write below its span's version, so ordinary writes get no new field or check. |

A span that a move has changed also refuses version 0, so the catalog starts no move of a shard during its fill. The entry needs
format version 4. In version 3 only the gateway's check remains, now before each attempt.

A fill used to create absent keys only, so a second backup after an interruption gave a mixture of both. The command now writes the
differences between the file and the shard, seals the shard, and requires that no difference is left. A repeat after the seal thus writes nothing.

## The confirmation code

The code covered the survivors, but neither the file nor `--empty`. For an interrupted fill it was the new shard's ID. The command
now derives its code from the controller's, the flags, the manifest and a SHA-256 of the shard's objects. The catalog compares the plan's spans
when it replaces the shard. The new shard's nodes are left out: they change as nodes start, and decide no loss.

## The owner of a key after interrupted moves

Every owner outranked every copy. A source that had never released a span therefore beat the destination of a later move.
Owners and copies are now ordered together, by move.

`TestEveryCombinationOfInterruptedMoves` enumerates three moves of two spans among three shards, of which one may have only a stale
survivor: 304,540 states and 29,110 different sets of disks. It also fails without either of two further fixes:

- In a second recovery before the successors existed, all replaced shards had one rank, so the highest ID won, even with an incomplete copy.
- If a destination's only survivor had missed the activation, the source won "with all its writes", and the plan named no loss.

## Wrong directories and plans

`inspect` created any path, and reported it as a lost disk. It now takes only an empty directory or a node's. A disk that has received a
plan but has not run counts as a member of both clusters, so that a new plan can follow a partial start.

With such partial starts, 3 of 150 seeds had a node that took over 10 s to stop. It asked each absent voter of each successor in turn, for 2 s each. It now asks a successor's voters at once.

Rejected: merging a disk that a plan left out into the recovered cluster after that has run. The two may have given one shard, replica or move ID different meanings.
