# Test of watch-lists, short pages and shared watches

A model tester ran kshard, kshard-apiserver and kube-apiserver 1.37 as separate processes on 3 CPUs, at 91f6ae7a. The API server of 8354e9b3 has the fixes.

## Finds

| Bug | Trigger | Before | Control | After the fix |
|---|---|---|---|---|
| N840 | 200 client-go informers of 200,000 pods start by an unindexed label | Informers by `spec.nodeName` take 39 and 46 s, and 125 s beside 500. With 40 more of them, a node's point reads take up to 15 s, and one gets 429. | With lists instead of watch-lists, 1.0 s | 1.6 s, and no 429 |
| N841 | A namespace has over 10,001 encrypted pods, and the store pauses for 4.5 s | 3 of 3 nodes get 403 for their pod's Secret | 200 without the pause | 200 for all 3 |
| N842 | Such informers start on 600,000 pods, whose scan takes 2.2 s on one CPU | 5 of 133 synchronize in 150 s, and 19 of 408 in 690 s | With lists, 77 in 150 s | 67 of 138 in 150 s, and 77 of 374 in 180 s |

In one run after the fix, an informer of a namespace with 1,000 pods still waited 27 s, because its selector named the label of the storm.

## What held

| Check | Counts |
|---|---|
| Lists, watches and informers of two kshard-apiservers equal kube-apiserver's watch on the same store, which has every acknowledged write. They cover pods, ConfigMaps and two versions of a custom resource, with selectors, limits, exact revisions and slow readers. Pages alternate between the three servers. | 4 runs: 28,076 writes, 2,369 lists, 5,897 watches, 1,337 watch-lists, 162,430 events and 195 informers, without a wrong answer |
| Meanwhile nodes and API servers are killed, stopped and paused, history is compacted, keys move and indexes change. One run has a gateway of v0.6.0, one has short pages and expired informers, and one has the fixes. | 94 faults, 201 moves, 33 short pages, 25 expired tokens, 202 expired watches |
| Watches of 8 types equal kube-apiserver's, as JSON, tables, metadata, protobuf, CBOR and WebSockets, also with a shard selector. CBOR was compared without the order of its bytes. | 192 pairs |
| kshard-apiserver starts beside a dead and a frozen gateway. kube-controller-manager and kubectl create, scale and delete Deployments and namespaces while gateways fail. | Ready in 3 s; 18 rounds, 12 faults, no reflector error |

The first run reported one acknowledged write without an event. Upstream answers an update of a pod that is being deleted without storing it, which is the likely cause.
The checker then excluded responses with a `deletionTimestamp`, and met one.

## Leads

- From the code: an unindexed watch-list discards its first page of four keys, so it scans that part twice.
- From the code: a list of several pages restarts from its first key whenever one of its gateways is silent for 1 s.
- From the code: a list whose selector gives no hint, such as `status.successful` of Jobs, never returns a short page, although the documentation says that any list does.
- Not tested: a shard that fails during a snapshot after the fix of N842, storms under a write load, a gateway's own short page in a checked list, conversion webhooks, TLS to the store, slow links, and etcd as the control.
