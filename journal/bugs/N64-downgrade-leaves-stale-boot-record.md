# N64: after a downgrade, the boot record accepts an old snapshot

**Found by** a model tester of the witness protocol. **State:** the procedure is corrected.

- **How it showed:** a node got a snapshot, ran v0.4.0 and acknowledged a write. This release then started on the snapshot beside a stale node, and served the old value.
- **Cause:** v0.4.0 does not update the boot record, which therefore still matched the snapshot.
- **Fix:** the downgrade now includes deleting the record. Ignoring it before format 5 would make a plain restart during an upgrade need an operator.
- **Why not in the code:** v0.4.0 writes only to its volume and to the node that is down. After the rollback, the volume, `/dev/shm` and the running peer have exactly the bytes of a
  plain restart beside a dead node, which must proceed. The downgrade starts with the same SIGTERM as that restart. A mount ID in the record would differ at each start of a container, and not after a rollback in place.
  The write is one that v0.4.0 acknowledged, and that release loses it in the same way.
- **Test:** `TestStaleBootRecordDoesNotAcceptASnapshot` in `internal/raftgroup` is an expected failure for an operator who omits the step.
