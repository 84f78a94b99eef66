# Finds of a model tester of client-protocols

Tested at 52eca64. No lost write, lost event or wrong list was found. The scripts are in test/reproductions/client-protocols, and paths are under `internal/`.
The causes come from reading the code and from the controls; no patched build has confirmed them. Memory is the peak resident size, at a limit of 256 MiB unless stated.

## N211: small Get responses for a slow client retain the replies of other clients (outage; N191's kind)

- **Promise:** P9, FC1.
- **Trigger:** one connection sends 200 Gets a second of 1 KiB objects, and reads 20 KB/s. A fast client reads objects of 15 KiB from the same shard.
- **Got:** 561 MiB after 30 s, still growing, with about 5 MB of unread responses. 274 MiB with four shards on busy CPUs. At a limit of 1 GiB and twice the rate and size, 1,028 MiB after 45 s.
- **Cause:** a decoded value aliases all frames of its socket read (`readFrames`, net/transport/frame.go; `CodeBytes`). `readCall.handleReply` (gateway/frontend/range.go) queues that value, and
  `tryChargeResponse` charges only its length. Feeds copy their values for this reason (`completeEvents`). By reading, `writeCall.handleReply` has the same defect. Small lists did not show it.
- **Repeated:** 4 of 4; the fourth had 520 MiB. **Controls:** 143 MiB if the other objects have 1 KiB; 73 MiB with a fast reader (`READ_RATE=0`).
- **Script:** `unread-gets-exceed-gateway-memory`, 35 s.

## N212: nodes that no longer have the former cluster still block a new one (outage; N142's kind)

- **Promise:** docs/deployment.md, "Nodes may start in any order"; docs/backup.md, "no new cluster forms while one runs".
- **Trigger 1:** the coordinators are emptied and started, and 5 s later the storage nodes. No file or process of the former cluster is left, and all nodes run.
- **Trigger 2:** a former gateway, which the new cluster file omits, runs for 5 s beside the empty coordinators and then stops.
- **Got:** no cluster within 45 s. The founder's log blames a coordinator (`reporting_node=3`). A restart of the coordinators ends it.
- **Cause:** coordinator/catalog/bootstrap.go. Only a probe's reply deletes a report, and only the founder probes `OtherNodes`. The other coordinators therefore keep a storage node's report, and `handleProbe` relays it.
  `noteCluster` ignores a later poll without a cluster ID. A gateway's report expires only if it is in `DisklessNodes`; N142's notes mention that, but the documents do not.
- **Repeated:** 2 of 2 each. **Controls** (all nodes stop first; the gateway is in the file): a new cluster.
- **Scripts:** `emptied-storage-node-blocks-new-cluster` and `unlisted-gateway-blocks-new-cluster`, 70 s each.

## N213: watches that resume on a type with many parts exceed the memory limit and stall the gateway (outage; F37's kind)

- **Promise:** P9, FC1, B2, LV1.
- **Trigger:** no fault. Watches of all pods resume at once, each from a random one of the last 3,000 revisions. Their number is below the gateway's limit. `kshard split` permits 1,024 parts.

| Limit | Parts | Watches | Peak | Slowest put of another type |
|---|---|---|---|---|
| 256 MiB | 256 | 3,000 | 274 MiB | 3.5 s |
| 256 MiB | 512 | 3,000 | 450 MiB | 7.6 s |
| 256 MiB | 64 | 14,000 | 310 MiB | 2.8 s |
| 1 GiB | 512 | 12,000 | 2,092, 1,473 and 2,107 MiB | No answer until the runs ended, after 24, 60 and 21 s; no watch caught up |
| 4 GiB | 512 | 12,000 | 3,049 MiB | 11.4 s |

- **Cause:** each distinct start revision gets a topic (`openTopic`, gateway/watch/topic_table.go), and `topic.attach` gives it a source, an index entry and a gap for each route, on the event loop.
  `Request.getCost` (watch_limit.go) charges 4 KiB whatever the number of routes.
- **Repeated:** 7 of 7. **Control** (no split): 163 MiB and 0.3 s for 3,000 watches; 344 MiB of 1 GiB and 0.8 s for 12,000.
- **Script:** `resumed-watches-of-many-parts`, 85 s. `GATEWAY_MIB=1024 WATCHES=12000` shows the stall.

## N214: canceled lists stay in memory while the coordinators lack a majority (outage; F36's kind)

- **Promise:** P9, FC1.
- **Trigger:** two of three coordinators are dead, and 1,000 callers repeat a list with a timeout of 100 ms. It takes about 120,000 canceled lists to reach the limit, so API servers with long timeouts are unlikely to cause it.
- **Got:** with a pinned revision, 514 MiB after about 37 s, still growing. Without one, 349 and 333 MiB.
- **Cause:** closing a list releases its charge, but its callback stays queued for the sequencer and retains the `List`. `fetchHeaderRevision` (gateway/list.go) has no bound at all.
  `fetchRevision` (readiness.go) accepts callbacks for 20 s, until one is overdue. Watches have the cancellable `revisionFetcher`, and stayed at 70 MiB.
- **Repeated:** 2 of 2 each. A slower flood reached 236 MiB in 50 s. **Control** (no outage): 84 MiB.
- **Script:** `canceled-lists-exceed-gateway-memory`, 45 s. `FLOOD=list` omits the revision.

## N215: a TLS reload installs certificates that cannot work (outage; N35's kind)

- **Promise:** docs/security.md: if a certificate is "not meant for that port, the node logs an error and keeps the previous ones".
- **Trigger 1:** all nodes get a renewed certificate from their CA with the key usage `serverAuth` only. Each logs `reloaded TLS files`. After their connections break, no node can dial another, and no put succeeds.
- **Cause 1:** `checkPeerCertificate` (server/process/listeners.go) and `verifyPeer` (server/pki/validation.go) check only the server usage.
- **Trigger 2:** a gateway whose ports share one file gets the certificate of another CA, as when step 3 of "Replace the CA" precedes step 1. The client port installs it, and new clients fail their handshakes.
- **Cause 2:** only the peer credentials have the check of N35. The client port's CA file need not be its issuer, so this case is weaker; but here the peer port's check applies to the same file.
- **Repeated:** 2 of 2 each. **Controls** (both usages; the same CA): the put succeeds.
- **Script:** `reload-accepts-unusable-certificate.py`, 35 s. `CASE=authority` selects trigger 2.

## N216: a flood of Compact calls stalls the lease grants of other clients (other)

- **Promise:** P9, LV1. kube-apiserver sends no such flood.
- **Trigger:** 2,000 callers with an ordinary client's rights each put a key and compact at its revision.
- **Got:** another client's lease grants with new TTLs time out after 10 s; it completed 4 to 20 in a run, against 191 in the control. Its gets took up to 0.8 to 4.8 s. One run's logs had repeated changes of the catalog's leadership.
- **Cause:** each call is a catalog command (`Gateway.Compact`, gateway/point.go; `Client.Compact`, coordinator/catalog/execute.go), and nothing serializes or merges them. J14 rejected that design for leases.
- **Repeated:** 3 of 3. 200 callers do not show it. **Control** (a flood of puts): no call above 0.3 s.
- **Script:** `compact-flood-fails-lease-grants`, 50 s.

## N217: connections that stop inside a TLS record hold uncharged memory (outage; N23's and N28's kind)

- **Promise:** P9, FC1.
- **Trigger:** 4,000 TLS connections with a client certificate, fewer than the limit, each stop after 48 KB of a put of 100 KB.
- **Got:** 318 and 317 MiB.
- **Cause:** `connection.partialFrame` (gateway/grpcserver/input.go) and the input buffer of crypto/tls (tls.go) have no charge. The limit on connections allows 64 KiB for each, of all memory.
- **Repeated:** 2 of 2. **Control** (they stop after one whole frame): 193 MiB. 4,000 clientv3 connections with complete puts of 30 KB took 215 MiB.
- **Script:** `partial-frames-exceed-gateway-memory.py`, 40 s.

## N218: concurrent large puts collapse on a slow link to the storage nodes (other; N96's kind)

- **Promise:** P8, P9, LV1.
- **Trigger:** 20 concurrent puts of 900 KB, 8 shards, and a link of 2 MB/s from the gateway, which needs 9 s for them.
- **Got:** they take 25 to 29 s. In two runs, 3 and 4 ended with `Unavailable`. Another client's put of 100 bytes took 14 to 16 s.
- **Cause (not confirmed):** `operation.send` (net/shardclient/operation.go) sends the whole value again after each timeout, while the first copy is still queued. The gateway also switches repeatedly between direct and relayed routes, which share the link.
- **Repeated:** 3 of 3. v0.4.0 passed once, in 19 s. Links of 5 and 10 MB/s pass, as do gets and failed updates at 2 MB/s. **Control** (in series): no failure.
- **Script:** `puts-collapse-on-saturated-link.py`, 35 s.

## N219: an open watch stream keeps the memory of its canceled watches (outage; narrow)

- **Promise:** P9, FC1.
- **Trigger:** one stream after another creates 8,000 watches, cancels them and stays open. It takes about 550 streams.
- **Got:** 317 MiB without any open watch, and 282 MiB with 14,000 watches on each of 400 to 500 streams.
- **Cause:** `watcher.end` (gateway/watch/watcher.go) releases the charge, but `Stream.watchersByID` and `Stream.watchers` never shrink.
- **Repeated:** 2 of 2. **Control** (each stream closes): 88 MiB after 600 streams.
- **Script:** `canceled-watches-exceed-gateway-memory`, 160 s. On busy CPUs it may not reach the limit.

## Run without a find

- `api-server-histories`, two runs of 150 s: kube-apiserver 1.34 and 1.37, each with and without the cache, compacting every 4 s with `min_retention: 0s`. Informers changed their API server for each page and watch,
  during moves, splits, 10 range deletes, pauses and restarts, and in one run (`RECOVERY_WEIGHT=2`) 7 catalog recoveries. About 116,000 events and 736 comparisons with exact lists agreed. Events expired, and no API server exited.
- `certs --renew` and a replacement of the CA under API servers 1.34 and 1.37, with broken connections after most steps (one run).
- A dead shard for 70 s under API servers with the cache and 100 callers of that shard: `/readyz`, `/livez` and other types answered at once (one run).
- A gateway cut from each one and each two of the coordinators: lease grants, Compact, range deletes and Status took at most 1.5 s.
- `call-floods` of lease grants, empty range deletes, puts and pages; and of grants and watches without the coordinators.
- Not run: a comparison with a real etcd, and malformed HTTP/2 other than N217.

## Leads

- By reading: `source.fillGap` does not copy the values of history reads either, so an unread replay may retain the pages of concurrent lists.
- By reading: a pinned page waits for its header revision without a timeout (`listReader.flush`), and holds its list memory for the whole outage of the coordinators.
- A replay of 36 MB in events of 900 KB took 45 s over a link of 2 MB/s, and the same events live made the gateway withdraw (one run each).
- docs/api-servers.md omitted nginx's `keepalive_requests`; see the leads of kubernetes-clients. It has been added.
