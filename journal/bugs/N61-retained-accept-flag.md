# N61: a retained `--accept-copied-disk` accepts a snapshot of the accepted state

**Found by** a model tester of the witness protocol. **State:** fixed.

- **How it showed:** a node started with the flag, and acknowledged a write. It then started on a snapshot from just before that start, still with the flag, and served the old value together with a stale node.
- **Cause:** the flag names a state of the disk, and the docs said that it may stay.
- **Wrong guess:** that no fix is possible, because both starts have the same bytes, flags and running peers. The peers differ: the one that ran at the first start has stored that start.
- **Fix:** a coordinator's ID also names one witness that has answered it. The accepted start needs that witness, which then refuses the snapshot.
- **Cost:** a restarted machine logs the flag only once another coordinator runs. If that one fails before the restart, the operator needs a second flag. The only coordinator of a cluster without storage witnesses has nobody to ask, as before.
- **Test:** `TestRetainedFlagDoesNotAcceptASnapshot` in `internal/raftgroup`; two of its three cases fail without the fix. `retained-accept-flag-accepts-snapshot.py` passes.
