# Backup, restore and import

## Problem

A backup must be one revision across all shards. A restore and an import must store versions with their original
revisions in a running cluster, and be repeatable after any failure. The first draft had only a catalog flag and an
idempotent shard request that skips versions that are not newer.

## Backup: pages, not a stream

| Option | Result |
|---|---|
| etcd's Range API | Has no remaining TTL, and needs only a client certificate. Rejected without measuring. |
| One server stream | Needs resume logic in addition to the stream. Rejected without measuring. |
| **Unary pages of 2 MiB at a pinned revision** | The gateway keeps no state, so failover is the admin client's retry. 1M objects of 3 KB take 13 to 16 s. |

The file holds decoded values in zstd blocks, not the stored Snappy form: 482 MiB against the 1,201 MiB that the
shards report for the same objects, and the file does not depend on the stored form. The cost is about one core in
the command, which limits the speed (10M objects: 65 s wall, 76 s CPU).

## Three gaps in the first draft

All three were found by reading the code, before any test ran.

1. **A repeated import kept deleted keys.** The second snapshot lacks a key that the first one stored. A shard now
   deletes everything at the first request of a higher ingest ID, and refuses lower IDs, so a delayed request of
   the earlier attempt cannot land afterwards. It refuses the reset if it holds a live key and has taken a revision
   since its last reset. That closes the race between the emptiness check and the catalog flag.
2. **A write from a stale gateway would halt a shard.** Its revision could be below an ingested version of its key,
   which the store treats as corruption on every replica. Leaders now refuse writes during an ingest, and apply
   refuses a revision at or below the highest ingested one.
3. **Ingested versions break "closed".** They land below revisions that replicas have closed, and bypass feeds. A
   watch from the import's snapshot could get a feed that starts at revision 8 and reports no events up to etcd's
   last revision. Finishing now allocates a fresh revision and stores it in the catalog. Watches read everything
   through it from stored history, and scans make the replica close it first. A final log entry per shard was the
   alternative, but it does not help a follower that has not applied it.

## The revision after a restore

The backup's ceiling plus a constant is not enough: restoring one file twice issues the same revisions twice. A
random offset avoids reuse but can go backwards, and controllers compare revisions numerically. The floor therefore
also has a term of 2 per microsecond of wall time. The clock only adds to the constant jump, so a wrong clock loses
only the protection between repeated restores.

## Placement

The check pass reads every key anyway, so it also builds a size profile, and the command moves empty spans before
the copy. `kshard split` was the alternative, but it leaves pin rules and cannot measure an empty type. With 1M
objects, 37 moves took roughly 3 s of the 21 s, and 4 shards ended with 258 to 329 MiB each.

## Cut-over

Silence alone is not a safe trigger, and a file alone does not notice a forgotten API server, so both are needed.
Lease expiries continue after the API servers have stopped, and do not count as writes. The verification reads all
of etcd inside the outage (29 s for 1M objects). Verifying earlier, and then only the changed keys, would shorten
that, and was left out for simplicity. [It was built later](linear-import.md).

## Latency during a backup

12,000 reads/s and 2,000 writes/s on 1M objects, with the file on the nodes' disk. Other jobs kept the load average
of the 32 cores between 32 and 92, and the SLO was often missed without a backup. Write latency in ms:

| | Runs, as p99 / p99.9 |
|---|---|
| No backup | 16/24, 30/51, 22/34, 69/87, 48/65, 32/49, 76/150, 54/85, 33/54 |
| One fsync at the end of the file | 114/236, 30/76, 54/188, 204/281, 34/172, 51/68 |
| **An fsync every 4 MiB** | 68/98, 44/57, 84/122, 32/45, 46/58, 19/26 |

With one fsync of 482 MiB, four of six runs had a p99.9 above 170 ms. With small ones none did. That suggests
that the long fsync delayed the log's, but the noise is too high to prove it, or to show that a backup holds the
SLO. That needs a quiet machine.
