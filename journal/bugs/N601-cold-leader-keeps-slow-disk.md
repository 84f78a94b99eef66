# N601: a leader with a slow disk stays until it has loaded its cache, and its shard takes no write

State: fixed. Found by a model tester, at d7491697. v0.6.0 does not have it.

## How it showed

It breaks FA4 (a slow node loses its leaderships within 5 s) and FA1 (a stall of at most 10 s).

1. Start three coordinators, one of them a gateway, and one shard on three storage nodes. Each storage node has ext4 on its own loop device.
2. Load 300,000 objects of 3,000 bytes with `kshard-bench load`, and run 500 reads/s and 300 writes/s.
3. Kill all storage nodes, and start them again.
4. As soon as a follower knows the new leader, delay each read of that leader's device by 10 ms and each flush by 50 ms. The device serves one request at a time.

| Build | The disk becomes slow | Time until another leader | Longest time without a put |
|---|---|---|---|
| d7491697, two runs | While the leader is cold | 18.0 and 19.2 s | 13.3 and 17.6 s |
| 18698036, one run | While the leader is cold | 22.7 s | 16.3 s |
| d7491697, one run | After all replicas are warm | 3.3 s | 0.7 s |
| v0.6.0, one run | While the leader is cold | 3.5 s | 3.5 s |

Both followers had fast disks throughout. The stall ended when the leader had loaded its cache, so it should grow with the shard.
With 100,000 objects and other delays, the leader stayed for 8 to 11 s.

## Cause

From the code, the logs and the metrics:

- While a leader is cold, its `loadNotice` makes the cold followers suspend their applies (`selectApplyPace` in `internal/replica/cache_loader.go`).
  They had 370 to 2,800 unapplied entries. `markLaggingReplicas` therefore marks both as lagging, and `listSuccessors` finds no successor.
  In the first run the controller logged the slow disk 9 s before it could transfer.
- `ListPeerSamples` (`internal/coordinator/controller/monitor/nodes.go`) gives a cold node no peers, and omits cold peers. Only a latency above 1 s then counts as slow.
- The leader transfers by itself only once a single log write has lasted 4.5 s.

## Fix

The disks of cold nodes are compared again, unless a lack of CPU explains the latency. The followers of a leader that is marked as slow yield neither their loads nor their applies.
In two runs, another replica led after 4.6 and 4.2 s, where one run before the fix took 13.1 s.

Cost: as in v0.6.0, a cold leader whose load saturates its disk can count as slow.

Tests: `TestColdNodeWithASlowDiskLosesItsLeaderships` (controller) and `TestFollowersOfASlowLeaderResumeTheirLoadsAndApplies` (replica).
