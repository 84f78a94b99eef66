# Finds of a model tester of feed-fixes

Tested at 0f3b8565, against 10cbbfa6. The fixes 06e959de, 9105213f and 75643a2e were all read and run. No lost write or wrong answer was found.
The scripts are in `test/reproductions/feed-fixes/`, and paths are under `internal/`. Several clusters and their clients shared four cores.

## N451 (outage): a restart before a coordinator's absence adds a dead zone to its witnesses

- **Promise:** P8. This is another case of N421 and N422. The known issue needs two restarts after the absence has begun.
- **Trigger:** the only storage node of zone c fails while coordinator 1 is down. After 80 s, coordinator 3 stops and coordinator 1 returns. 80 s later zone b fails, and coordinator 3 returns.
  With `ROLLING=1`, coordinators 1 and 2 instead restart briefly, about 30 s before coordinator 3 stops.
- **Result:** no put succeeds in 45 s, beside two coordinators and two replicas. Coordinator 3 waits for nodes 2, 5 and 6.
- **Cause**, by reading: the restarted proposer still lists the dead node. In `coordinatorPresence.selectList` (`raftgroup/override_proposer.go`), `confirmedNodes` yields two domains or is skipped,
  so `ownerNodes` adds the dead zone as a third. The owner had already dropped it, and needed one of two domains. It now needs two of three.
- **Script:** `earlier-restart-keeps-dead-zone.py`, 220 s; 2 of 2 runs of each variant. 10cbbfa6 fails too, and v0.4.0 passes (one run each). **Control** (no restart): 1.9 s.

## N452 (outage): after restarts of the proposers, a drain takes the read quorum from a returning zone

- **Promise:** P8. This is a regression of 75643a2e, and another case of N343. The restarts come after the first minute, so the known issue does not cover it.
- **Trigger:** storage nodes are in four zones, and zone c loses power. After 80 s, coordinators 1 and 2 restart in turn, and the spare node of zone d is drained. 75 s later zone b fails, and zone c returns.
- **Result:** no put succeeds in 45 s, although all nodes outside zone b run. Coordinator 3 waits for nodes 2 and 5, or for `--accept-copied-disk`.
- **Cause**, by reading: the first override has three answering domains, so it omits zone c. After the restarts, neither `ownerNodes` nor `overrideNodes` has that zone.
  The drain leaves two domains, whose read quorum needs both. The removed fallback to all storage nodes supplied the third.
- **Script:** `restart-and-drain-omit-returning-zone.py`, 240 s; 2 of 2 runs. 10cbbfa6 passes 2 of 2. **Control** (no restart): 1.8 s. A restart of either coordinator alone passes too.

## N453 (outage): resumed watches whose filter discards large events stall a gateway

- **Promise:** P9. This is another case of N403. kube-apiserver uses no filters.
- **Trigger:** no fault. 3,000 `NOPUT` watches of one type, each on its own stream, resume before 200 compressible puts of 1 MB. The gateway has 2 GiB.
- **Result:** another client's puts wait 2.3 to 4.5 s. In one run the gateway withdrew.
- **Cause:** each paced watcher's `waitForPace` (`gateway/watch/pace.go`) decodes a whole value in `hasProtobufValue`, on a timer of at most 20 ms. No window bounds a watcher that sends nothing.
  A profile has 95% of the samples of the event loop there.
- **Script:** `filtered-replays-stall-gateway`, 30 s; 6 of 6 runs with variants. 10cbbfa6 fails too. **Control** (no filter): 0.49 and 0.84 s. Values of 200 KB pass too.

## Tried without a find

- `check-filter-results`, once: 3,634 watches with random ranges, filters and start revisions, during 53 placement commands and 13 faults. Their 1.7M events equaled those of a final replay, which had every acknowledged put.
- `check-blob-damage`, twice: five cases of brief or lasting damage during writes, four of which blocked a rewrite. The node rebuilt its replica each time, all values were correct,
  and it exited on SIGTERM. 10cbbfa6 panicked at the first damage.
- 60,000 live `NOPUT` watches beside 2,000 puts of 200 KB, once: the slowest other put took 0.39 s.
- Only read: the speed of 06e959de with 90,000 closed or disjoint watches, and the footer and size checks of 9105213f. Rolled-back disks were not tried with the new overrides.

## Leads

- Filtered replays slow the creation of their watches. On 20 streams that await each response, 6,862 of 30,000 were created in 20 s with values of 200 KB (once).
- By reading, `confirmedNodes` omits a node that was briefly down while the proposers restarted. If it returns with the owner, and its zone's confirmed node does not, the owner lacks a write quorum after a second zone fails.
- A database with a blocked rewrite stays open until a restart. Its memory was not measured.
