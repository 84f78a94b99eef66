# The independent promise check of the API tier

A model that wrote none of the product checked **5f29a836**, the round's last change of the code. **It found no loss and no wrong answer.**
The promises come from the brief, the design, the README and `docs/api-servers.md`. The recorder and its checker import no code of kshard, and are not in the repository.

## Promises

| Source | Checked statement | Verdict |
|---|---|---|
| P1 | Each acknowledged write is in the store's log with its revision and content. Each change has a request or a TTL as its cause. No write applies twice, also after a gateway's failure. | Held |
| P2 | An update, patch or delete applies only on the revision that it names. A refused write never applies, and its condition was false. | Held; see finding 2 |
| P3, shared watches | A watch gets exactly the selected changes after its start, in order, as ADDED, MODIFIED or DELETED, also when it is slow or resumes on either kind of server. No bookmark decreases or passes an undelivered event. All informers catch up at the end. | Held |
| Streaming lists | The initial events equal a filtered scan at the revision of their bookmark, which is current. | Held |
| P4, indexes, hints | All pages equal a filtered scan at one revision: a current one, the exact one, or one that is not older. `remainingItemCount` is exact. Continue tokens work on both kinds of server. | Held |
| Expiry | A list expires only below a requested compaction, and a watch only if a change of its namespace or type was compacted. | Held |
| P6 | Revisions of changes are unique. No get or consistent list is older than a revision that a client had received, and each write is newer. | Held |
| Node authorizer | A node gets a Secret only through a pod that it has or had. No decision is stale by over 150 s, or from before the server's start. Once writes stop, all servers decide as the model does. | Held |
| P7, P8 | All of this holds during moves and changes of indexes. Each API server serves again after each fault, without an operator. | Held; see findings 1 and 3 |

Like upstream's, the authorizer follows a watch, so the two can differ briefly: "never allows what upstream denies" is true only after that delay. Here, the longest stale
permission of kshard-apiserver was 0.2 s old. That of kube-apiserver was 20 s old.

## Method

Two kshard-apiservers and kube-apiserver 1.37.2, without its cache, use mutual TLS to a store with 5 shards. One run has 3 coordinators, 6 storage nodes and 3 gateways.
The other has the six machines of `deploy/cluster.yaml` and a spare. Each lasts about 8 minutes, on 3 saturated cores with the data in memory, `min_retention: 0s` and `dead_node_timeout: 12s`.

- **Objects:** 16,300 pods, 3,300 custom resources with a defaulted field, and events with a TTL of 30 s. Values have up to 200 KB.
- **Clients:** 20 writers that race on hot keys, 8 that write pods through the etcd API, and 44 informers, of which four pause for up to 27 s. Others list with random selectors, revisions and
  limits, repeat pages, start several lists or replays at one revision, and request Secrets as nodes. They use JSON and protobuf.
- **Throughout:** moves, splits and cancellations; additions and removals of eight indexes; compactions, some of which expire lists in progress.
- **31 kinds of fault,** in a random order and some in pairs: kills, graceful stops, pauses, partitions (also partial and one-way) and packet loss. They hit leaders, gateways, coordinators and API servers.
  Others hit a zone, a shard, all coordinators or all nodes, or give a node an empty or old disk. Three include a relist storm.

One unfiltered store watch for each type records the log. The checker first proves that it is a legal execution of the recorded writes, each of which has a unique token, and that it equals a final scan.
It then compares every other answer with the log.

**The checker detects errors.** After each run it altered one answer at a time in 30 ways, and detected all 30. Runs of 70 s also found each of four bugs that were planted in a copy of the source:
an index that drops 5% of its closed entries, a read-ahead that ignores the revision, an event lost at a queue's overflow, and an authorizer that ignores deletions.

## Counts

| | 5f29a836 | 34183989, eee2c37e and bd159b65 |
|---|---|---|
| Faults; completed moves; index commands | 83; 375; 258 | 242; 932; 714 |
| Writes through API servers: acknowledged; refused; unknown | 24,330; 4,662; 246 | 76,711; 14,804; 693 |
| Changes in the log | 108,724 | 314,959 |
| Complete lists; paged; at an exact revision | 4,801; 1,606; 1,573 | 15,884; 5,296; 5,172 |
| Pages; listed objects | 28,838; 3,503,086 | 89,038; 10,785,474 |
| Scans and replays with a selector: indexed; unindexed | 36,442; 16,508 | 102,290; 51,142 |
| Watches; those with initial events | 4,295; 1,055 | 12,500; 3,096 |
| Events; objects that left a selector; bookmarks | 373,985; 26,297; 3,877 | 1,090,793; 60,433; 11,128 |
| Expired lists; expired watches; queue overflows | 406; 381; 9 | 1,196; 990; 29 |
| Decisions of the authorizer | 27,041 | 86,895 |
| **Violations** | **0** | **0** |

On 495467d5, one run paused a shard for 175 s, and another cut a kshard-apiserver off from the store for 185 s. Its last wrong decision was stale by 105 s, and errors followed, as documented.

## Findings

1. **A restarted gateway made the surviving one shed its clients** (495467d5; fixed in a68de49d). Two of three gateways were killed with their storage nodes. One answered a query before it had the catalog,
   so its score omitted the unreachable shards. It then withdrew for its earlier crashes. No gateway accepted clients for 2.1 s, and the survivor for 22 s. The test is `TestGatewayWithoutCatalogAttractsNoClients`.
2. **A pod's binding can get status 409 although it has applied** (documented in 48cdcd59). Upstream's `assignPod` reports every storage error as a conflict. The docs promised status 500.
3. **A penalized gateway can leave an API server without one** (open). After repeated failures, a gateway refuses clients for up to 30 s while any other is healthy, even one that a client does not list.
   A server with two gateways lost the second meanwhile, and its requests waited for 25 s or more: 14 s without a gateway, and the rest probably in gRPC's backoff. Listing three gateways makes that less likely.

The checker's first versions reported three more things that upstream does too: its own events in the namespace `default`, a bookmark after the initial events of a watch without a revision,
and status 403 when admission cannot read the store. The checker now accepts those.

## Not covered

- Latency, because the cores were saturated; the reference load; separate machines; clock skew; the loss of unsynced writes.
- P5 and P9, upgrades, backups and recoveries.
- Kubernetes 1.34, the watch cache, encryption, conversion webhooks, proxies, and the renewal of certificates.
- The authorizer's other relations, such as volumes and claims. The long outages were not repeated on the final commit.
