# N61: a retained `--accept-copied-disk` accepts a snapshot of the accepted state

**Found by** a model tester of the witness protocol. **State:** the procedure is corrected.

- **How it showed:** a node started with the flag, and acknowledged a write. It then started on a snapshot from just before that start, still with the flag, and served the old value together with a stale node.
- **Cause:** the flag names a state of the disk, and the docs said that it may stay.
- **Fix:** with a new `/dev/shm` for each start, none is possible without a clock. Both starts have the same bytes, flags and running peers. A nonce in `/dev/shm` would not survive the new pod that a change of flags creates. The static pod now takes `/dev/shm` from its host, so the boot record changes the ID. The procedure ends with removing the flag.
- **Test:** `TestOldEvidenceDoesNotAcceptASnapshot` in `internal/raftgroup` is an expected failure for a deployment with neither.
