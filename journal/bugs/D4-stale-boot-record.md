# D4: a stale boot record accepts a snapshot

**Found by** a model tester ([N64](N64-downgrade-leaves-stale-boot-record.md)). **State:** fixed, except after `--accept-copied-disk`.

A process that writes no boot record acknowledges a write. The volume then returns to the state before that process, which the record still matches. A coordinator then counted itself, beside a peer that had missed the write.

| The process without a record | Result |
|---|---|
| v0.4.0 | Fixed. A boot record proves nothing of a disk without a record of format 5. That upgrade starts all nodes together anyway. |
| v0.5.0 | Fixed. Its start has reached a read quorum of its storage witnesses. Until it has retired those, a coordinator counts itself only with a write quorum of them, as its votes do. |
| v0.6.0 or this release | Not affected. Its start needs so many coordinators that every later majority has one of them. |
| Any, after the operator has accepted its disk without a coordinator that later returns | No fix. The volume, the record and the returning peer equal those of a plain restart beside a dead node, which must proceed. It is the case of D3: a node returns that the operator has declared gone. |

- **Cost:** after a stop in format 4 or earlier, the coordinators wait as after a power loss.
- **Tests:** `boot_record_test.go` in `internal/raftgroup`, and `TestStaleBootRecordDoesNotAcceptASnapshotOfThePreviousRelease`. `TestStaleBootRecordDoesNotAcceptASnapshot` is the expected failure of the last row.
