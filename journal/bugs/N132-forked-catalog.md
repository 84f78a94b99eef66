# N132: intact nodes adopted a forked catalog and deleted their data

- **Found by:** a model tester of the promise record.
- **How it showed:** After N131, two intact nodes restarted and deleted the only shard.
- **Cause:** The view outlived the quarantine of its disk and was served. Any higher version was accepted. A replica of an unlisted shard was deleted without evidence.
- **Fix:** A sole coordinator that has run on a rolled-back disk exits after the quarantine. A node without a catalog replica serves no state that lists it with another disk. A state with lower ID counters is refused. A replica keeps running if the state never allocated its shard, and otherwise stays as `removed-shard-*` unless its own log has passed all keys on.
- **Notes:** Open, for lack of time and without a test: a fork by several coordinators stays in the views of running nodes, and is accepted if no counter is lower. An unverified catalog replica still answers polls, because joining nodes need that before they can answer its check. A damaged database of a removed shard is still deleted.
- **Cost:** One checkpoint for each replica of a removed shard. A node that was down during the moves keeps that data until the operator deletes it.
- **Test:** `catalog_fork_test.go` (raftgroup), `fork_test.go` (catalog).
