# Finds of a model tester of core (kshard 646295f)

Paths are under `internal/`. Causes come from reading the code. `two_site_cluster.py` delays packets between two network
namespaces through `/dev/net/tun`. No find loses data or gives a wrong answer.

## 1. Under steady writes, a repair on a distant spare never finishes, and the next failure stops the shard
- **Promise:** LV10, P8, LV11. By reading also OP4 (drain) and DU3, which need the same promotion.
- **Trigger:** about 750 small puts/s. One replica's node is killed. The spare has a round trip of 0.3 or 0.5 s.
- **Expected:** the spare votes soon after `dead_node_timeout` (10 s here).
- **Got:** 90 s later, status still says "is building a new replica" and "still counts the vote" of the dead node. After a second node is killed,
  a put fails after 19 s, with one old replica and the spare running.
- **Cause:** `isCaughtUp` requires a lag of at most 64 entries (`raftgroup/peers.go:84`), and promotion waits for it (`raftgroup/membership.go:53`).
  A current learner lags by the entry rate times its round trip.
- **Repeated:** 2 of 2 at about 750 puts/s. The repair finished at 326 puts/s and 0.3 s, 616 and 0.2 s, and 355 and 0.15 s. It needs idle CPUs to reach the rate.
- **Control** (no delay): repaired after 11 s, exit 0.
- **Script:** `distant-replica-is-never-promoted.py`, 2 minutes.
- **Fix:** compare `Match` with the index that was applied one round trip plus a margin ago.

## 2. A move over a slow link never ends, because the source does not slow its writers
- **Promise:** MV2 ("every move ends, whatever the write rate"), LV11.
- **Trigger:** `kshard move pods` to a shard with a round trip of 0.7 s, under 400 puts/s of 15 KB (5.7 MiB/s). No other fault.
- **Expected:** after 10 s the source slows the writes, and the move ends.
- **Got:** the writers keep their full rate, and the backlog grows: 714 MiB written and 397 MiB copied after 124 s. Status names no problem with the move.
  The move is not aborted, since it makes progress. By the documents, neither shard discards history meanwhile.
- **Cause:** the tail has one export of 2 MiB in flight (`replica/move_pipeline.go:74`). The write limit lapses 500 ms after each export
  (`replica/move_outgoing.go:17,98`), and all held writes then pass. By reading, a slow disk or little bandwidth has the same effect,
  and above 2 s per chunk the limit never starts (`move_outgoing.go:89`).
- **Repeated:** 2 of 2, and 1 of 1 with `ROUND_TRIP_SECONDS=0.4`.
- **Control** (the same link, 60 puts/s): committed within 21 s, exit 0.
- **Script:** `move-over-slow-link-never-ends.py`, 135 s.
- **Fix:** keep the limit for the export timeout, or derive its lifetime from the measured interval between exports.

## 3. Lists go only to a near replica that cannot serve, while two distant ones are healthy
- **Promise:** P8, LV1 (10 s plus 20 round trips, here 26 s), LV11.
- **Trigger:** a gateway is near one replica, and has a round trip of 0.8 s to the other two. The near node restarts with an empty disk, and copies about 60 MB.
- **Expected:** lists use the healthy majority.
- **Got:** every list, of one key, times out after 30 s, throughout the 95 s of the test. Puts and point reads through the same gateway take 1 to 2 s.
  The gateway keeps its clients: it would withdraw only above 0.9 s.
- **Cause:** `selectReplica` rotates only over the lowest penalty, also on retries, and each 750 ms of latency adds 4 (`net/shardclient/replica.go:44`).
  A refusal adds nothing. Feeds and replays use the same selection (not run). This was lead 2 of `history/`.
- **Repeated:** 3 of 3. **Control** (0.7 s, below that step): lists take 1.5 s, exit 0.
- **Script:** `lists-use-only-near-replica.py`, 2 minutes.
- **Fix:** within one request, skip the replicas that have refused until all have been tried.

## 4. A pause of the coordinators counts as a failure of every other node (minor)
- **Promise:** MV10 and MV11 as described in `docs/balancer.md#nodes-that-fail`. The nodes neither crashed nor stopped sending heartbeats.
- **Trigger:** all coordinators are paused for 7 s (SIGSTOP), as in a freeze of their host. One pause suffices; the script makes three.
- **Expected:** storage nodes and gateways have no failures, as when the coordinators are killed for 7 s.
- **Got:** all have a `failure_count` and `is_penalized`. By the documents, that suspends replica balancing and zone separation (not run).
- **Cause:** the catalog's leader keeps its term, and `GetContact` counts its own pause as each node's silence (`coordinator/catalog/leader.go:225`).
  `coordinator/controller/penalties.go:34` records that before the waiting heartbeats are read.
- **Repeated:** 13 of 14 pauses, in 3 of 3 runs. A pause of only the leader did not show it (0 of 14). **Control** (SIGKILL): exit 0.
- **Script:** `coordinator-pause-penalizes-all-nodes.py`, 35 s.
- **Fix:** discount the leader's own pauses, as `raftgroup/election.go` does in `discountPause`.

## Leads not run
- Finds 1 and 2 with a slow disk or little bandwidth instead of a delay. Find 3 for watches, and with a near replica that is cut off from its leader.
- A snapshot fetches one 1 MiB chunk per round trip (`raftgroup/snapshot_fetcher.go`), so a distant repair may never converge under load.
- `hasFlippedBit` (`storage/wal/tail.go`) takes a torn record of n bits for damage with probability n/2^32, about 1.5% at 8 MiB (DU9).
- A gateway that only writes may have a stale `Write.Since` (`net/shardclient/operation.go`), so a retry could end in `Unavailable` with the default retention.
- A shard of one replica that returns to a node which still has its former replica: `canDeleteReplica` skips the voter on its own node.
- LE4's bound of 0.5 s and LE5's rates were not measured. Only one move of the balancer was provoked.
