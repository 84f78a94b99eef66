# Finds of a model tester of disk-fixes at 2217b39

`KSHARD=kshard-v0.4.0` runs a script with that release. No run lost an acknowledged write.

## 1. A catch-up from the log fills the follower's disk, and the node may never start again (J23, F23; docs/operations.md "Under 5%", docs/sizing.md on the ballast)
- Trigger A: a node with 310 of 1,000 MiB free is stopped during 400 MiB of writes, and returns. The other nodes have more space.
- Trigger B: plain writes take the smallest disk to 5%, where it is stable. The node is then restarted with SIGTERM.
- Expected: its replicas lag. Got: it halts with ENOSPC. The next starts use up the ballast. In 4 of 7 runs, every later start failed with `open log ...spare: no space left on device`.
- Cause (by reading): raftgroup/group_space.go:55 tests the backlog only once the peer is below `FloorAppend`. The follower reports measured space (outbox.go), without the entries that it has appended but not applied or flushed. In B, the start deletes the ballast below 64 MiB free (diskspace/ballast.go), which lifts a small disk above the floor, so that the leaders send their backlog.
- Repeated: A 3 of 3 on 1,000 MiB (one with an earlier form of the script). B 4 of 4, on 300 (in a soak), 500 (twice) and 1,000 MiB. Both controls pass.
- Size: only small disks failed. On 2,000 MiB, A left 6 MiB free. On 100 GiB, it went 156 and 157 MiB below the floor of 512 MiB, without an exit.
- v0.4.0: not run. It withholds nothing, and fills such a disk without a restart (J23).
- Scripts: `catch-up-fills-returning-node.py` (A, 60 s), `restart-fills-nearly-full-node.py` (B, 110 s).
- Fix: let the follower report its free space less unapplied entries, write buffers and a missing ballast, and drop appends that exceed it.

## 2. A node under 5% never gets the space of deleted keys back (J23, F25; P8, docs/operations.md "until the shard has shrunk enough", docs/sizing.md "deletes its database first if that suffices")
- Trigger: a node with 13 replicas of 40 MiB has 35 of 1,000 MiB free. Half of all keys are deleted and compacted.
- Expected: it frees about 250 MiB. Got: 24 MiB free after 120 s without load, and its replicas still lag.
- Cause (by reading): group_space.go:55 withholds even a tiny backlog of deletes. outdated_database.go:62 requires the whole `FloorSnapshot` after the deletion of ONE database (here 121 MiB), although `reserveSpace` needs only `getSnapshotFloor` (48 MiB in total; 64 would be free). By the same arithmetic, a large disk stays stuck unless one shard shrinks by over 512 MiB (not run).
- Repeated 2 of 2. The control (7% free) frees the space in 3 s.
- v0.4.0: **passes** in 7 s, so this is a regression.
- Script: `deletes-never-reach-full-node.py`, 190 s.
- Fix: use `getSnapshotFloor` in `fitsOnlyWithout`, and send a backlog that fits even if a quorum has space.

## 3. The backoff of a blocked rewrite prolongs an outage by up to a minute (F32; DU10, LV1; minor)
- Trigger: EIO for 35 s on all replicas, starting during a blob file's rewrite.
- Expected: writes within 10 s after the errors end. Got: 32 s.
- Cause: storage/engine/rewrite_reads.go doubles its delay up to a minute, and Pebble's lock prevents the reopen until that read is repeated.
- Repeated 2 of 2. The control (2 s of errors) takes 0.8 s.
- v0.4.0: not run. It panics instead (F32).
- Script: `rewrite-backoff-prolongs-outage.py`, 135 s.
- Fix: a `maxRewriteRetryDelay` of 1 s.

## Leads
- Find 1 on a large disk whose applies are much slower than its appends.
- log_truncator.go keeps `snapshotIndex` for a follower that completes a snapshot and then receives no entries, so the leader might keep almost its whole disk as log. Three runs did not show it.
- While one follower is withheld, the other counts as having space even if it is far behind in the log. Commits would wait for its catch-up.
- `transferIfOutOfSpace` skips slow successors, so a full leader may refuse growth although a majority has space.
- A snapshot's reservation shrinks by uncompressed bytes, but its estimate is compressed. Try concurrent snapshots of compressible values.
- J22: a coordinator that was paused or cut off keeps an old outage start, and may abort a healthy move once it leads.
- Not run: F27, F30, F31, J22, mixed clusters and `finish-upgrade`.
