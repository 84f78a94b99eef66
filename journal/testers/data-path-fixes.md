# Finds of a model tester of data-path-fixes

Tested at c888db47, against 10cbbfa6. No lost write or wrong answer was found. All three finds concern 1eeddab5.
The fixes 1eeddab5, 673348da, 18cc757a, 28a586f0, a2f8575a and 111a7fac were read and run. 6fbc75d6 was only read: every cluster used its index, but no bit was flipped.
The scripts are in `test/reproductions/data-path-fixes/`, and paths are under `internal/`. Several clusters and their clients shared four cores.

## N471 (outage): the move of an unwatched namespace stalls all watches of a widened feed

- **Promise:** LV1, which allows 10.8 s here. This is a regression of 1eeddab5. Its record mentions an interruption, but no known issue covers it.
- **Trigger:** a gateway has 80,000 watches of distinct ConfigMaps, and all nodes are 40 ms apart. An empty namespace of that type moves. There is no fault.
- **Result:** events are up to 18 to 22 s late. When the Secrets moved between two other shards just afterwards, another client's watch of one stalled for 21 s too (once).
- **Cause:** `Hub.handleState` closes the wide feed, so each of its sources gets a gap and reads the history on its own: 80,000 reads, nearly all empty.
  `maxRequestedBytes` and `firstReadBytes` (`gateway/watch`) allow 192 per round trip, in one queue for all shards. A topic with a waiting event has no priority.
- **Script:** `unwatched-move-stalls-widened-feed`, 50 s; 3 of 3 runs with that variant. 10cbbfa6 takes 0.33 s and no read. **Control** (a namespace of another type): 0.29 s.
  With 30,000 watches and no added delay, events are 0.7 s late.

## N472 (outage): deletes of large, unwatched values stall all watches of a widened feed

- **Promise:** P9 and LV1. This is a regression of 1eeddab5, and needs neither a fault nor an admin command.
- **Trigger:** as in N471, but another client puts and deletes 40 values of 500 KB at once, every 10 s, in a namespace that nobody watches.
- **Result:** events are up to 20 to 22 s late. One batch beside 60,000 watches gave 13 s.
  Without an added delay, batches of 60 about every second cause 35,000 history reads per second and delays of 2.5 s.
- **Cause:** the previous values exceed the limit of an entry's result, so `feedSet.skipEvents` (`replica/feed.go`) skips that entry for each feed that contains a written key.
  `feed.addGap` gives every source of the wide feed a gap, although none contains such a key. The rest is as in N471.
- **Script:** `unwatched-deletes-stall-widened-feed`, 70 s; 2 of 2 runs. 10cbbfa6 takes 1.5 s and three reads. **Control** (values of another type): 0.25 s.

## N473 (outage): idle watches on 20 gateways take the storage nodes past their memory limit

- **Promise:** P9 and FC1. This is another case of N404. Its record says that the bound is per gateway, but no known issue covers it.
- **Trigger:** each of 20 gateways has 1,800 watches of keys of 4 KB, each of a distinct type. One of three storage nodes is killed. kube-apiserver has no such keys.
- **Result:** a storage node of 256 MiB reaches 309 and 333 MiB, from 162 MiB before the kill.
- **Cause**, by reading: each gateway stays below `routeFeedThresholdBytes`, and a replica has no bound.
- **Script:** `watches-on-many-gateways-exceed-storage-memory`, 45 s; 2 of 2 runs. 10cbbfa6 was not run. **Control** (short keys): 77 MiB.

## Tried without a find

Each ran once.

- `check-widened-feeds`: 6,000 watches of long keys of three types, during moves, faults and skipped entries. All 22,180 events arrived once and in order, within 5.9 s.
- `check-expiring-deletes`, with faults and with a round trip of 10 ms: 834 range deletes over a split type, 81 of them while its keys expired. Each key had one DELETE, and the positive counts agreed with past lists.
  It was not run on 10cbbfa6, so it may miss the race that 18cc757a fixed.
- `check-coordinator-relays.py`: each coordinator in turn lost all storage nodes, and one was 350 ms away. Three new shards, nine moves and nine range deletes took at most 3.5 s each.
  No gateway withdrew. It was not run on 10cbbfa6.
- The scripts of N405 and N453 pass. Floods of lists, and of puts of 20 KB, from 80 connections over 6,000 namespaces got no call of another client refused. Its lists waited up to 2.7 s on saturated cores.

## Leads

- On saturated cores, gateways withdrew while watches were being created: with 40 gateways of N473, and with the 80,000 watches of N472 (once each).
- By reading, a follower's lag, a congested connection or a failover that leaves a gap in a widened feed has the effect of N471.
- By reading, a widened feed with at most four sources is closed and widened again every 10 s while the gateway stays above the threshold.
- By reading, requests above 32 KiB (`frontend/large_request.go`) do not use the reserve for light groups.
- By reading, 111a7fac decodes once per topic, so paced watchers of thousands of distinct ranges still decode one event thousands of times.
