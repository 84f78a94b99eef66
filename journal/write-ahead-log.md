# The write-ahead log

## Problem

A storage node hosts several Raft groups, and a write is acknowledged only after an `fdatasync`. With a log per group, a
node pays one sync per group per round. The log also has to tell a torn last write, which is normal after a power loss,
from damage to acknowledged data, which must make the node replace its disk.

## Options

| Option | Verdict |
|---|---|
| Raft entries in Pebble | Not built. Entries would be written again by flushes and compactions, although nearly all are deleted soon. |
| One log file per group | Not built. Syncs grow with the number of groups. |
| One segmented log per node, one record and one sync per batch | Chosen |

## Making the sync cheap

A sync that extends a file also commits file metadata. Three ways to write a segment were measured, in µs per `Write`
with one entry (`go test ./internal/wal -bench Write`, 600 writes a run, the two builds alternating, ext4 on a shared
32-core VM at a load average of about 55):

| Segment | 1.5 KB entry | 24 KB entry |
|---|---|---|
| New file, plain append | 1283, 1172, 1376 | 1864, 2464, 2396 |
| New file, 256 KiB of zeros written ahead | 1965, 419, 590 | 1517, 770, 1171 |
| Recycled file (both builds run the same code) | 1159, 551, 936, 450, 1209, 869 | 1322, 699, 520, 891, 969, 1069 |

The last row shows the noise: identical code varies by a factor of 2.7. Writing zeros ahead beat plain appends in five of
six pairs. On the same machine earlier, with less load and 1,500 writes a run:

| Segment | 1.5 KB | 24 KB | 256 KB (never zero-filled) |
|---|---|---|---|
| New file, zeros ahead | 233, 282, 273 | 612, 718, 316 | 1180, 1354, 1142 |
| Recycled file | 165, 522, 153 | 280, 339, 434 | 578, 1071, 535 |

The log therefore recycles up to four free segments, and writes zeros ahead in a new one. Filling a whole segment at
creation was rejected without a measurement: it would add 16 MiB of writes to every node's first start and to every
simulated disk. Records above 32 KiB skip the zeros, since every byte would be written twice; that threshold is a guess.
`O_DIRECT` was not tried.

## Torn tail or corruption

Each record is synced before the next is written, so only the last can be torn. At the first invalid record, `Open`
searches the rest of the last segment for a valid one; finding one proves corruption. A record's header holds its
segment's sequence number and its own offset, so the old contents of a recycled file never count.

Three further facts close the remaining gaps:

- A segment gets its name only after its checkpoint is durable, so a segment without one is corrupt.
- A checkpoint holds the valid length of the previous segment, which exposes damage at the end of that segment.
- Every record names the oldest segment that must exist, which separates a lost file from an interrupted deletion.

Damage to the very last record, or the loss of the newest file, looks like a log that ended earlier. Leaving that to the
witnesses of `disk-witnesses.md` was a mistake; see `log-tail.md`.

## Deleting segments

Only the oldest segments are freed, and each segment starts with a checkpoint of hard states, last positions and values.
A checkpoint alone is not enough for replay: a later record may replace a suffix that began in a segment that is gone.
Each append therefore records the position that precedes it.

The price of one shared log is that an idle replica's last entries keep all later segments alive until it is truncated.
`GetRetentionIndex` gives the index that bounds the log.

## Tests

`TestPowerLoss` cuts power before a random file operation, 600 times, keeping none, half or all of the unsynced blocks,
and compares the log with a model. It failed for each of four planted faults: no data sync, no directory sync after
naming a segment, no directory sync after recycling one, and ignoring the preceding position in a replay.
