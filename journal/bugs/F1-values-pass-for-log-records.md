# F1: values pass for log records

**Found by** a model tester of the core. **State:** fixed in format 5; two narrow cases remain before its activation.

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
- If the first start of this build follows a power loss under v0.4.0, a damaged last record in a recycled file passes for a torn one, and last
  records without an entry or a vote are dropped.

## Tests

`TestFormerContentsAreNeverRecords`, `TestDataOfATornWriteIsNeverARecord` and `TestOnlySaltedSegmentsReuseFiles` in `internal/storage/wal`.
The expected failures are `TestUnsaltedTornWriteWithoutItsHeaderIsNoDamage`, `TestUnsaltedRecycledSegmentReportsADamagedLastRecord` and
`TestUnsaltedRecycledSegmentKeepsALastRecordWithoutAnEntry`. None of the three cases fails with a salt.
