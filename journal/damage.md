# Damage: rebuild in place, scrub and compare

## Problem

In v0.2.0 any damaged file made a node quarantine its whole store, and nothing read a file before it was needed. On
real processes (`kshard dev`, 200,000 objects, 4 shards) we flipped one bit in a blob file of a shard's leader and
restarted another node with an empty disk.

| Build | Result |
|---|---|
| v0.2.0 | The leader found the damage and discarded its store. Both large shards had no leader 40 s later. |
| Now | One replica was rebuilt in 5.1 s. Status had no problem after 10.8 s, and a backup succeeded. |

A first attempt with 60,000 objects and a damaged follower lost nothing on v0.2.0: the repair ended before any read
touched the block.

## Options for a damaged database

| Option | Damage beside a lost disk | Decision |
|---|---|---|
| A new replica ID, through the controller | One voter of three remains, so that shard is lost. | Rejected without a prototype |
| Keep voting and appending, without applying | Raft needs the configuration, which is in the database. If the damaged replica has the longest log, no other can win an election. | Rejected without a prototype |
| Stop, copy any peer's applied state, keep the log and the ID | The shard pauses for the copy and loses nothing. | Chosen |

The chosen option needs no catalog step and no new message. Its limit: the source must have applied the entries that the
damaged replica's log has already dropped. Otherwise the rebuild waits and deletes nothing.

## The shared log

Metadata and entries share one record checksum, but each entry also has its own. A CRC is linear, so the record's checksum can be
recomputed from the metadata alone. That proves the metadata intact without a change of format. Every segment starts with a checkpoint,
so damage in an earlier segment loses only entries. Damaged metadata in the last segment still costs the disk. Correcting one byte by
searching for a matching CRC was rejected, since a wrong guess would invent a vote.

A replica that waits for a source pinned the oldest segment, and so all later ones. So did a leaderless replica with uncommitted
entries. Their entries now move to the end of the log. Dropping them was rejected: one may be the last copy of an acknowledged write.

## What Pebble 2.1.7 does with damage

- It panics (`unknown metadata type: <nil>`) on a bad blob footer, on a bad block during a blob rewrite, and on a missing blob file.
  Reading its source found the first two. We guessed that a file system wrapper covered the third too. The simulation showed
  otherwise within 30 seeds: a file that is missing at the open is refused before any file system call.
- A damaged manifest record counts as the manifest's end, and a writable open then deletes the newer tables. Databases are now
  inspected read-only first.
- Only a checkpoint safely lists the live blob files of a running database. The scrub makes one of hard links and deletes it at once.

## The comparison

A log entry that requests a checksum would reach absent replicas too, but both state machines would need a new entry kind, and a
replay would repeat the work. A message that names the leader's last index changes no stored format. A replica that misses it takes no part.

Two errors of the first version: checksums that other nodes' leaders started postponed a node's own pass, possibly forever; and a
replica that was applying the named index when the request arrived took no part.

## Cost

A storage node with 733 MiB of files (364 MiB of databases) used 0.025 cores when idle. One pass and one comparison of its four
replicas added 3.0 CPU-seconds over 80 s.

We could not resolve the effect on latency. During alternating runs of 15 s just after a start, at 6,000 reads/s and 1,000 writes/s,
other jobs raised the load average of the 32 cores from 43 to 84:

| p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Read, without and with the scrub | 34, 57 | 109, 103 | 88, 31 |
| Write, without and with the scrub | 42, 55 | 138, 113 | 98, 247 |

## What the simulation finds

| Hazard | Failed seeds with its own fault | With the usual mix |
|---|---|---|
| Damage costs the disk | 6 of 6 | 5 of 22 |
| Divergence is ignored | 6 of 9 | 5 of 1,030 |
| No scrub | 5 of 183 | Not measured |

The scrub reads Pebble's files, so they must follow from the seed. The simulation therefore disables automatic compactions.
