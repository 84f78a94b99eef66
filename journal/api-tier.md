# An API server without a copy of the pods

Even without its watch cache, kube-apiserver holds every pod, Secret, service account and node in internal informers: 7.7 KB for each pod, or 31 GB at 4M.
[The manual](../docs/performance.md#api-servers) has the current figures.

## Listers

`OptionalTokenGetter` gets the informer factory before those informers exist, so it registers its own, whose indexer reads the store.

| Choice | Rejected | Reason |
|---|---|---|
| Read the storage layer | The loopback client | Each read would be a second HTTP request, and an audit event. |
| No cache of results | A short one | Upstream already caches a valid token for 10 s, and a cache would delay revocation further. |
| Replace the informers of nodes and claims too | Only the three planned ones | Their number grows with the pods. Nodes stay with the alpha gate `DRANodeAllocatableResources`, under which admission lists them. |
| `List` returns an item without metadata | An empty list | `ListAllByNamespace` ignores an error of the index and falls back to `List`, so PodSecurity would have reported no violations. |

## EndpointSlices and PersistentVolumes

The first benchmark had neither. Each pod of a service is an endpoint, so the informer of EndpointSlices was a second copy of the pods. One run each, with 200,000 pods:

| Server | Ready, s | Idle, MiB |
|---|---|---|
| With that informer | 2.0 | 510 |
| With one informer for each service of an aggregated API | 1.9 | 301 |
| The same, and 100,000 PersistentVolumes | 4.2 | 880 |

At 4M pods the informer extrapolates to 4 GiB. The controller of aggregated APIs needs events, and an error would make it mark the API as unavailable for all servers, so it
keeps informers. The proxy of services takes its names from users, so it lists instead. With `--enable-aggregator-routing`, webhooks need the endpoints too, and the full informer stays:
under `failurePolicy: Ignore`, a failed first read would admit a request.

PersistentVolumes stay. The Node authorizer follows them from a claim to a Secret, and their number does not follow that of the pods.

## The Node authorizer

Its graph is private, and only the pod informer's handler writes to it. These designs were compared by calculation, and only the last was built.

| Design | Problem |
|---|---|
| Read the node's pods in the request's namespace, for each request | Exact and without state. But 40,000 kubelets send about 20,000 such requests a second, and if a node's 100 pods share a namespace, each costs 8 ms: 160 cores. |
| One watch for each node | It needs all shards of pods. When one fails, the server either trusts an old graph without bound, as upstream does, or denies all namespaces. |
| The watch, and the read while the watch is not current | Chosen. A missing pod only removes permissions, so a grant from a partial graph is right. A denial from one carries an error. |

With 4M pods on 16 cores, four servers loaded the pods of 40,000 nodes in 123 s, at 0.21 ms of their CPU and 0.09 ms of the store's for each pod. Each then had 2,781 MiB.

A pod that is created again on another node reaches two watches in any order, so the graph counts holders and keeps the newest revision.
`app.NewConfig` gives the authorizer to the admission plugins before it returns, so the program calls its four constructors itself. Otherwise a CEL policy would see an empty graph.

## Hints

Upstream's etcd client takes no interceptor, so a second etcd3 store on the shared client serves the lists that have a hint. Replacing the first one would have lost its metrics and traces.
A custom resource's field can have a default that old values lack. Treating every absent field as a match would disable its index, so the server decodes one example for each depth of the path, and learns the defaults from upstream's own code.
The import of the store's parser raises gRPC, etcd's client, Prometheus' client and `golang.org/x` above the versions that Kubernetes pins.

## CPU

Profiles on 3 shared CPUs, with 20,000 pods and `GOGC=100`, in percent of the server's samples:

| Call | Marking | Other parts |
|---|---|---|
| Event of a node watch | 16 | Encoding 21, decoding 17, the scheduler 12, the feed 11 |
| Get of a pod | 10 | The store's client 12, stack growth 9, decoding 7 |
| Patch of a pod's status | 18 | Managed fields 17, the patch 11 |

| `GOGC` | Idle, MiB | Get, ms | Patch, ms | Event, ms |
|---|---|---|---|---|
| 100 | 264 | 1.00 | 4.0 | 0.79 to 1.07 |
| 200 | 321 | 0.67 | 3.0 | 0.75 to 0.97 |
| 400 | 374 | 0.67 | 4.0 | 0.59 to 0.64 |

Each row is one run on a busy host, so differences below a third are noise. The default was 200 ([now only for a small heap](api-tier-limits.md#memory)), because at 400 a heap of 90 MB grows past the target of 500 MB between collections.

With 40,000 node watches on four servers, 200,000 pods and 16 cores, the collector's setting is within the noise. Cells have three periods of one run:

| `GOGC` | Idle, MiB | Write to watch, p99 in ms | CPU for each write, ms | With the watches, MiB |
|---|---|---|---|---|
| 100 | 276 | 25, 22, 24 | 1.00, 0.77, 0.94 | 1,556 |
| 200 | 318 | 24, 23, 35 | 0.97, 0.90, 1.03 | 1,774 |
| 400 | 399 | 12, 9, 24 | 0.93, 0.78, 0.91 | 1,967 |

One profile of such a server had 36% in marking, almost half of it for the stacks of the watches, and three quarters on idle cores. Decoding had 12%, the feed 12%, the scheduler 11% and upstream's watch handler 10%.
An earlier run with 4M pods had a p99 of 217 ms in its first period. That did not recur in 15 periods, of which the worst had 53 ms, and its cause is unknown.

Most of the rest is upstream's request handling. Stored bytes are still decoded before they are served, since no proof of an identical response exists.

Priority and fairness still prices an indexed list as a scan. By its source, it caps a list at 15% of the priority level's seats, which for kubelets is near the price of a cached list.

## The runs of the manual

The runs with 200,000 pods are of 57b8de12, before the benchmark had EndpointSlices. The run with 4M pods had them, and indexed replays [without their limit](selector-hints.md#replays-shared-in-the-gateway-or-by-index-in-the-shards).
With that limit and 800,000 pods, the rolling restart took 30 s and delayed no event by more than 9.4 s, and a kill none by more than 2.5 s.
An earlier run with 4M pods had 32 cores. Its rolling restart took 28 s in all and delayed no event by more than 7.5 s.
On 3 CPUs with 100,000 pods and 4,000 watches, that restart took 27 s, and 200 s for kube-apiserver with its cache, on which 776 watches expired.

## Not measured

Kubelets also watch each Secret and ConfigMap of their pods, and each such object has a feed of its own. No benchmark has that load, but [one run](api-tier-limits.md#streams) had 70,000 such watches.
The bookmarks during a shutdown were not measured by themselves.
