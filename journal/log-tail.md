# The end of the log after a crash

## Problem

Two scripted faults lost acknowledged writes in v0.3.0.

- `Open` dropped any invalid last record as torn. With one bit flipped in a follower's last record, that follower and a lagging
  one elected a leader without the write. The old leader raised no alarm, because its stored commit index trails by one log write.
- After a failed `fdatasync`, Linux keeps the pages cached and marks them clean. The restarted node read the record, synced
  nothing and appended after it. The next mount showed a hole in the log.

A torn record was never acknowledged, so its node must vote at once: after a power loss of all nodes, one may stay down. A damaged
record may have been acknowledged, so its node must not. A zeroed sector looks the same in both cases.

## Telling damage from a torn write

| Option | Verdict |
|---|---|
| Distrust every invalid last record | Rejected: a torn write beside a dead node then needs an operator. It is the hazard `torn-tail-counts-as-damaged`. |
| A second synced write that seals each record | Not built: it doubles the syncs of every write. |
| A stamp in every sector | Not built: it needs a new format, splits every entry's data, and misses a deleted or truncated segment. |
| Zero the recycled segments | Not built: every byte would be written twice. |
| Repair one bit from the checksum | Not built: the entries' checksums have the same polynomial, so they cannot confirm the repair. |
| Write the durable end to a second file after each sync, and sync that once per segment | Chosen. It is exact after a process crash, for any damage, and a lower bound after a power loss. |
| Inspect the record | Chosen for the records that a power loss takes from that file. |

The inspection calls a record damaged if the header of a later one exists, if every one of its sectors is nonzero in a file that was not recycled, if only its address or length
is wrong, or if one flipped bit explains its checksum. The last two need 32 bytes of the record in that sector, since 8 old bytes can differ
from the new ones in a single bit.

What remains: a power loss within the kernel's writeback delay, and also a zeroed sector, a truncation or, in a recycled file, wider damage
in a last record of several sectors. Only the witnesses cover that.

`BenchmarkWrite` with 1.5 KB entries in recycled files, in µs, alternating on a busy shared machine. The extra `pwrite` is within the noise:

| | v0.3.0 | With the hint |
|---|---|---|
| tmpfs | 14.0, 12.7, 15.7 | 20.9, 14.8, 12.2 |
| ext4 | 400, 557, 384 | 465, 735, 238 |

## The commit index

A returning leader cannot infer that its last entries were committed: replacing them is ordinary Raft. An alarm for every replaced suffix would
follow most leader crashes. So a leader writes its commit index to the same unsynced file before it applies the entries, and `Open` stores it in the log.
After a power loss of the leader, the fork check may still miss the entries committed since its last log write.

## After a failed sync

| File | Finding |
|---|---|
| The active segment | `Open` now copies it to a new file. Writing it again in place was rejected without a test, because the failed writeback may also have left its extents unconverted. |
| Earlier segments | Synced successfully before the next one got its name |
| Disk identity, cluster ID, witness marks, the list of replicas | Values in the log |
| Pebble's manifest | Wrong guess: `Open` seemed to keep it. A rewrite was built, but its test passed without it, because the flush of the empty replayed log starts a new manifest. Only the test stayed. |
| Tables, blob files, snapshots | Synced before a manifest or the log names them, and deleted at a start otherwise |
| Pebble's markers and the owner files | Empty, and their directories are changed and synced at each start |
| Certificates, the cluster file of `kshard dev`, backups | `atomicfile` renames only after a successful sync |
