# F1: values pass for log records

**Found by** a model tester of the core. **State:** fixed. A log from before format 5 whose end is ambiguous makes its disk suspect.

## How it showed

A client overwrote one key with values that contain the header and checksum of a record for each likely offset. At the next clean
restart, every storage node found "a valid record after an invalid one" and set its store aside.

## Cause

A recycled segment keeps its former bytes, and a record had nothing that a client cannot compute. The same bytes could be replayed at
the exact end of the log, make a disk suspect, or appear in the data of a torn write.

## Fix

| Segment | Rule |
|---|---|
| File version 2, from format 5 | Each record repeats 8 random bytes of its segment, under its checksum. Every test for a record, valid or not, requires them. |
| File version 1, written by this build | No file is reused. The search for later records skips the data of a torn record whose header and metadata agree on its length. |
| File version 1, written by v0.4.0 and possibly recycled | The file is cut at the end hint. Records after the hint count through the last one that holds the disk's random ID, which every write of an entry or a vote has. |

| Rejected | Why |
|---|---|
| Only stop recycling | It leaves the torn write, and each sync then commits file metadata. |
| Salt only the checksum | An address alone is evidence of a lost tail, so a client could still make all disks suspect. |
| Cut a v0.4.0 segment at its hint | After a power loss, acknowledged records follow the hint. |

Other stored bytes were checked by reading: snapshots, backups, forks and the hint file are parsed from their start by lengths, and nothing searches them.

## Cost and limits

8 bytes for each log write, and one new segment at the activation. Before format 5 is active:

- A power loss that keeps the later sectors of a write with such a value, but not its first, still costs that node its store.
- A record after the cut of a recycled file of v0.4.0 may be durable, damaged or forged. It sets `LostTailKey`, so the node catches up before it votes.
  A client can thus make disks suspect at the first start of this build, which then needs all nodes. It cannot lose a write.

## Tests

`TestFormerContentsAreNeverRecords`, `TestDataOfATornWriteIsNeverARecord`, `TestOnlySaltedSegmentsReuseFiles` and `TestUnsalted*` in `internal/storage/wal`.
