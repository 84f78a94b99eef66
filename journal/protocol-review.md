# Review of the protocol code

## Problem

The simulation and the fault suite use little data, short faults and one thread. A model that wrote none of
the code read it for what they miss: replication, wal, shard, shardclient, sequencer, catalog, moves and repair,
watch, gateway, mvcc, ingest and the transport.

No path to a stale read, a reordered revision or a twice-applied write was found. The defects need a long fault,
a large shard or a cluster with one coordinator. Each was reproduced by a test before its fix.

## Fixed

| Defect | Fix | Test |
|---|---|---|
| A sole coordinator with a damaged log quarantined its store, saw no cluster and founded an empty one. That cluster lists no former replica, which is the condition for deleting the quarantine. On a single node that would destroy the only copy of the data. | The node refuses to found a cluster beside a quarantine, and exits with the remedy. | `TestNoClusterIsFoundedBesideAQuarantine` |
| A follower that waited for a snapshot or for its disk kept sending feed heartbeats. Raft limits a follower's commit index to its own log, so it counted as current. A watch on one shard demands no close, and received no events although the shard was healthy. | Raft messages carry the sender's commit index. A follower that is 1.5 s behind ends its feeds and refuses scans that it cannot answer. | `TestFollowerThatAppliesNothingEndsItsFeeds`, `TestFollowerThatReceivesNoEntriesEndsItsFeedsUntilItCatchesUp` |
| A leader kept at most 2 GiB of log for a follower, also during its snapshot. If the node wrote more meanwhile, the follower needed another snapshot, for as long as the load lasted. By calculation, 13 MiB/s suffices for a 10 GiB shard. | From the start of a snapshot until the follower has caught up, the log may take a quarter of the free space, unless the follower is silent for 10 s. | `TestFollowerCatchesUpFromASlowSnapshotUnderLoad` |
| A process that was paused for over a minute with a write or an apply in flight exited with "disk stalled". A pause of all machines could stop every loaded node. | The timeout restarts after a gap between maintenance runs. | `TestPauseDuringDiskWorkDoesNotHalt`, `TestStalledDiskHalts` |

Options that were not taken:

- Periodic demands from the gateway would reveal a lagging follower too, but make every watched idle shard run rounds.
- A larger fixed log only moves the snapshot limit, and lengthens every restart. An unbounded one lets a slow
  follower fill the leader's disk.

A decoding error or an unknown MVCC format also quarantined every replica at once. Commit fac8b84 fixed that
independently; tests now cover the disk record and log entries.

## Open

These come from reading. None was reproduced, and none gives a wrong answer.

- **Sequencer calls cannot be withdrawn.** While the coordinators have no majority, each list, health check or
  lease grant leaves a waiter in the gateway after its client has gone. They are freed when the majority returns.
- **A stalled apply causes no handover.** Only a slow log write does. A leader whose Pebble database stalls
  acknowledges nothing until it exits after a minute.
- **A repair that the old disk interrupts needs a spare node.** A node starts without its volume, gets a new
  replica, and restarts on the old volume before that has caught up. The old replica keeps voting, but without a
  spare node the shard stays in reconfiguration. For the catalog, that node's sequencer member stays absent.
- **A snapshot still fails to converge** if the writes during it exceed a quarter of the leader's free space.
- **An unknown Pebble format counts as damage.** A release that raises Pebble's format version must also raise
  `diskFormatVersion`, or a downgrade quarantines the store.

## The relist test

Commit b776c62 counted a relist only after a plain watch with status 200. That was less strict in three ways: it
missed a relist after a watch that the storage failed with 410, 500 or 504; it missed a streaming list that
repeated after the storage had ended the first; and it passed if no informer tried to resume. The first two
count again, and at least 40 informers must try to resume. One run, with 63 informers:

| Backend | Tried to resume | Unfiltered relists | Filtered relists |
|---|---|---|---|
| etcd | 63 | 58 | 2 |
| kshard, no minimum retention | 63 | 0 | 2 |
| kshard, default | 62 | 0 | 0 |
| kshard, no minimum retention, bookmarks | 62 | 0 | 0 |

A relist that an error on the old server causes just before its shutdown cannot be told from a failed
connection, and is not counted.
