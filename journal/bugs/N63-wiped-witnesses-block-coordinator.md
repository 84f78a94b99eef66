# N63: wiped storage nodes and a restarted coordinator wait for each other

**Found by** a model tester of the witness protocol. **State:** fixed.

- **How it showed:** one coordinator was down, the process of a second restarted, and two of three storage nodes returned empty. The catalog got no leader.
- **Cause:** the coordinator's check counted only witnesses with all their marks, and those fetched them only from checked coordinators.
- **Fix:** a disk that matches its boot record needs no earlier marks, so every witness counts.
- **Cost:** none.
- **Test:** `TestCurrentDiskStartsWithWipedWitnesses` in `internal/raftgroup`.
