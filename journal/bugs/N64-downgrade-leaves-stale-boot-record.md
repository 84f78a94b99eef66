# N64: after a downgrade, the boot record accepts an old snapshot

**Found by** a model tester of the witness protocol. **State:** the procedure is corrected.

- **How it showed:** a node got a snapshot, ran v0.4.0 and acknowledged a write. This release then started on the snapshot beside a stale node, and served the old value.
- **Cause:** v0.4.0 does not update the boot record, which therefore still matched the snapshot.
- **Fix:** the downgrade now includes deleting the record. Ignoring it before format 5 would make a plain restart during an upgrade need an operator.
- **Test:** `TestOldEvidenceDoesNotAcceptASnapshot` in `internal/raftgroup` is an expected failure for an operator who omits the step.
