# N132: intact nodes adopted a forked catalog and deleted their data

- **Found by:** a model tester of the promise record.
- **How it showed:** After N131, two intact nodes restarted and deleted the only shard.
- **Cause:** The view outlived the quarantine of its disk and was served. Any higher version was accepted. A replica of an unlisted shard was deleted without evidence.
- **Fix:** A sole coordinator that has run on a rolled-back disk exits after the quarantine. A node without a catalog replica serves no state that lists it with another disk. A state with lower ID counters is refused. A replica keeps running if the state never allocated its shard, and otherwise stays as `removed-shard-*` unless its own log has passed all keys on.
- **Fix for a fork by several coordinators:** From format 5, each position has a checksum of the state's records. A replica sends no delta to a node with another checksum. If the leader lacks the state of a heartbeat, the node commits a barrier, asks again, and exits. It stays if most of its coordinators are not in that leader's catalog (N131), if its own replica would load the same state again, or if half of the replicas have its state. A damaged database of a removed shard is kept with its log entries.
- **Rejected by reasoning:** A hash chain in the state, because replicas that replay different parts of an existing log would differ. Replacing the view in place, because its users rely on its never moving backward.
- **Notes:** A replica remembers 8,192 checksums, and none from before its start. A node with an older version and no higher counter takes the whole new state without a restart. An unverified catalog replica still answers polls, because joining nodes need that before they can answer its check.
- **Scripts:** The tester's script with `OLD_FILE=1` first failed, because nodes 2 and 3 share the former file and could not restart. It now returns to the current file and restarts node 1, and passes. `gateway-keeps-discarded-catalog.py` covers the exit.
- **Cost:** A checksum in each catalog message, and three counters in each heartbeat. One checkpoint for each replica of a removed shard. A node that was down during the moves may keep that data; see N225.
- **Test:** `catalog_fork_test.go` (raftgroup), `fork_test.go` (catalog). `TestNodeHaltsWithTheStateOfADiscardedHistory` and `TestDamagedReplicaOfARemovedShardIsKept` fail without their fixes.
