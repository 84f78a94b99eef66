# Finds of a model tester of client-sequences

Tested at 10cbbfa. The scripts are in `test/reproductions/client-sequences/`, and paths are under `internal/`.
No lost write, lost event or wrong answer was found. N401 to N404 need tens of thousands of watches, within the documented limits, and were shown with a gRPC client,
not through kube-apiserver. All nodes and clients shared four cores. In N401 to N404 a gateway has 2 GiB. v0.4.0 showed each find in one run (N403 only at a higher write rate).

## N401: closing many watches of an unreachable shard stops their gateway

- **Severity:** outage. **Promise:** P5, P9, LV1.
- **Trigger:** a gateway has a watch of a whole type, whose shard loses its majority. 90,000 watches of single objects resume there, and their clients then disconnect.
  Watches of namespaces with `progress_notify` that were open before the outage have the same effect.
- **Result:** a put for a healthy shard on other nodes waits over 12 s on that gateway. With 45,000 watches it waits 3.7 s. The other gateway is unaffected.
- **Cause:** all these topics wait on the type's feed. `source.disconnect` (`gateway/watch/source.go`) searches all of `feed.waiters` for each, and `Hub.closeUnusedTopics` closes them in one turn of the loop.
  A profile has 90% of its samples there.
- **Remedy:** store each waiter's index, as for `feed.sources`.
- **Script:** `closed-watches-stall-gateway`, 30 s; 4 of 4 runs with the variants above. **Control** (the shard keeps running): 0.24 s.

## N402: watches of disjoint prefixes inside one namespace stall storage nodes

- **Severity:** outage. Kubernetes sends no such watches; by reading, those of an API server with another `--etcd-prefix` are equivalent. **Promise:** P9, P8.
- **Trigger:** no fault. 90,000 watches cover `/registry/configmaps/load/directoryN/`, and a client puts 3,000 keys a second elsewhere in that namespace. No watch gets an event.
- **Result:** about 2,000 of those puts succeed, and then none for 15 s or more. Puts for another shard on the same nodes wait 9 to over 12 s on both gateways, and one gateway withdraws.
  With 60,000 watches they waited 9 and over 12 s; with 30,000 and unpaced writers, 4.6 s.
- **Cause:** only overlapping feeds are widened, so each watch has its own. `feedSet.visitFeeds` (`replica/feed.go`) visits all feeds of the namespace for each write.
  Feeds then leave the delayed replica, and `removeFeed` is linear too. A profile has 44% of its samples in `slices.DeleteFunc` on feeds.
- **Remedy:** index the feeds of a scope by span, or widen them above a count.
- **Script:** `disjoint-watches-stall-storage-nodes`, 45 s; 5 of 5 runs with the variants above. **Control** (90,000 watches of whole namespaces): 0.29 s, at the full write rate.

## N403: watches whose filter discards the events stall a gateway

- **Severity:** outage. kube-apiserver uses no filters. **Promise:** P9.
- **Trigger:** no fault. 74,000 to 90,000 watches of one type have `NOPUT`, and the type gets 8,000 to 15,000 puts a second through another gateway.
- **Result:** puts for another shard wait 2.5 to 11 s. In three runs the gateway withdrew, which ends the calls of all its clients.
- **Cause:** `watcher.sendEvents` (`gateway/watch/watcher.go`) filters each event once for each watcher. A watcher that sends nothing never fills its window, so nothing bounds `topic.merge`,
  and each batch is larger than the last. A profile has 95% of its samples there.
- **Remedy:** filter a batch once for each topic and filter.
- **Script:** `filtered-watches-stall-gateway`, 40 s; 4 of 4 runs with the variants above. **Control** (no filter): 0.73 s, but the delivery of 150M events slowed the writers to 1,400 puts a second.
  v0.4.0 passed the script once (1.4 s), and stalled for over 12 s at 25,000 puts a second.

## N404: idle watches of long keys take all storage nodes past their memory limit

- **Severity:** outage under a container limit. **Promise:** P9, FC1.
- **Trigger:** no fault and no write to the keys. Three gateways have about 70,000 watches of distinct keys of 4 KB, and the storage nodes have 256 MiB.
- **Result:** all three reach 293 to 360 MiB, and a gateway withdraws. After one node is killed, the others reach 487 to 576 MiB.
  With 270,000 watches of short keys, a node reached 262 MiB after that kill (once, with saturated cores).
- **Cause**, by reading: `replica.handleSubscribe` (`replica/feed_admission.go`) limits neither the number nor the bytes of feeds. Only each gateway limits its own watches.
- **Remedy:** give feeds a budget, and widen a gateway's feeds above a count.
- **Script:** `idle-watches-exceed-storage-memory`, 40 s, 2 of 2 runs. **Control** (short keys): 89 MiB.

## N405: a flood of lists over many namespaces gets other clients' lists refused

- **Severity:** other (refusals). **Promise:** P9, FC2, and FC3, which names this case. The known issue covers only the flood's own type and namespace.
- **Trigger:** no fault. On one connection to a gateway of 256 MiB, 10,000 callers list ConfigMaps in 6,000 namespaces. Another connection lists Pods of the same shard, one call at a time.
- **Result:** 4 of 32 and 6 of 51 of its attempts get `too many requests`. With 1 GiB, 40,000 callers and 30,000 namespaces, 4 of 11 did, and one took 7.7 s. Floods of puts refused no other put.
- **Cause**, by reading: each namespace is a flow, and `pendingLimiter.hasHeadroom` (`gateway/frontend/pending.go`) has no share for a connection or a type.
  With more flows than the pool has room for calls, the first call of the other client is like any of the flood.
- **Remedy:** divide a pool by connection before namespace, or extend the known issue.
- **Script:** `lists-of-many-namespaces-refuse-others`, 20 s; 6 of 6 runs with variants. **Control** (one namespace): 0 of 425.

## Tried without a find

Each ran once unless stated.

- `dense-history`, on nodes of 256 MiB: 491,617 writes to 67,400 keys during 30 moves, 15 faults and frequent compactions. 6,417 pages and counts, and 2.4M replayed events with `prev_kv`,
  agreed with a model of the acknowledged writes.
- `extreme-api-parameters`: 564 requests with extreme versions, limits, continue tokens and names, through kube-apiserver 1.34 and 1.37 with and without the cache, on kshard and on etcd.
  The only difference, which the script now omits: without the cache, a watch from `resourceVersion` 2^63-1 gets status 500, and 410 on etcd.
- `expiry-during-moves`, twice: a TTL of 20 s ended after 21.0 to 22.2 s during about 400 moves, once with faults.
- `certificate-rotation`: a renewal, the expiry of the former certificates and a new CA, with eight restarts. `etcdctl watch` got each event once, and the old CA's client was refused.
- Floods of gets, lists, streams, failed Txns and puts with `prev_kv`, with values up to 1.4 MB: nodes of 256 MiB stayed below 216 MiB, and another client had no failure.
- 90,000 watches of single keys through an outage, and 20,000 watches of a type from distinct revisions: the event counts were as expected.
- Not run: malformed HTTP/2, proxies, informers, and clients that stop reading.

## Leads

- Queued lists slow each other. With one key each, a gateway served 10,000 a second in 20 namespaces, 2,400 with 20,000 waiting in distinct ones, and 1,100 with 60,000 (one run each).
  By reading, `FairQueue.FindFirst` visits every flow while their shard has no free slot.
- 270,000 idle watches of single keys on three gateways made gateways withdraw 20 s after a storage node was killed (once). Each has its own feed, with heartbeats and renewals. The shared cores were not ruled out.
- By reading: `etcdctl endpoint health` reads the key `health`, which belongs to a shard, so that shard's outage fails all endpoints.
