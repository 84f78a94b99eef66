# N225: removing a shard does not free the disk of an almost full node

**Found by** a model tester of the operator's procedures. **State:** fixed in part. It was a regression of the fix of N132.

- **How it showed:** after `shard remove` and `node drain`, 0 MiB were freed, and `removed-shard-1-*` held the whole database. The script now frees 125 MiB.
- **Cause:** an almost full node receives no entries, so its own log never shows that the keys were passed on.
- **Fix:** from format 5, a node records the last 64 replicas that it has deleted as drained. A node that has kept a database asks the group's members for 10 minutes,
  and deletes it if one of them had its whole log, and the same last leader (N282).
- **Rejected by reasoning:** trusting a catalog state in which the shard owned no keys. That is what a forked catalog shows too.
- **Cost:** one record and one message in format 5.
- **Limits:** the database stays for the operator if the node has missed an election, [was killed](N1013-killed-node-keeps-a-removed-shard.md), or restarts before an answer in format 6 or earlier. `TestKnownIssueReplicaOfARemovedShardStaysAfterAnElection` is the expected failure.
  Without a common last leader, nothing tells a missed election from [a fork](N282-drain-query-deletes-forked-replica.md), and the deleted replicas no longer have their logs.
- **Restarts (D33):** from format 7, the open queries are a record of the log, and each start continues them. `TestRestartedNodeDeletesTheReplicaOfARemovedShardOnlyIfAPeerWasDrained` covers that; its first case was the expected failure.
- **Status:** from format 5, each heartbeat names such directories, and status prints them. As a problem they would block scripts that wait for an empty list, and as an alarm
  they would make a controller of v0.4.0 call the cluster unsafe. `TestStatusListsTheKeptReplicaOfARemovedShardUntilItIsDeleted` (controller) covers that.
- **Test:** `TestLaggingReplicaOfARemovedShardIsDeletedIfAPeerWasDrained` in `internal/raftgroup`, which fails without the fix.
