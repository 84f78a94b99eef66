# Refusals of an overload, and the memory of connections and feeds

A model tested b09adda7 as separate processes on loopback: one coordinator, three storage nodes, two shards and 1 to 12 gateways. The control was the build before
[the refusal of overloads](../overload-refusal.md) and [the bounds of connection memory](../connection-memory.md). The five CPUs were shared, so only large differences count. Most figures are one run.

The client created distinct keys and read them back. It checked each value, the events of its watches, and a final list, in which no refused write may exist.
`strace` delayed the syncs of all storage nodes from the third second on, and a proxy delayed the links between them.

## Finds

**N890: slow commits narrow the window to 64, although that does not shorten them.** bf1a902a fixes these cases.

| Case | Control | b09adda7 | With the fix |
|---|---|---|---|
| Syncs of 300 ms, 3,000 writes/s offered | 1,700/s | 120/s | 1,700/s |
| Syncs of 150 ms, 5,000/s | 3,300/s | 130 to 600/s for 9 s | 3,000/s |
| Followers 250 ms away, 5,500/s | 3,600/s | 140 to 740/s for 7 s | 3,600/s |
| Syncs of 600 ms, 500/s | No refusal | 90% refused | No refusal |
| The same syncs, 400 closed-loop clients of kube-apiserver for 20 s | 5,702 created | 1,100 created; 8,407 got status 500 | 5,909 created |

**N892: after a long stall, that fix has no effect.** The storage nodes pause for 5 s, and 5 s later their syncs take 700 ms. The writes of 400 callers then take 9.5 s,
against 1.4 s in the control or after a pause of 2 s. By the code, the stall raises `loadedLatency`, which gets no further sample below 256 open operations.

**N891: an evicted response fails as `Internal: unexpected EOF`, which clientv3 does not retry.** 300 callers on 60 connections read values of 0.5 to 1 MB from a gateway of 512 MiB.
72 and 80 reads failed, and none in the control or with 30 callers. `tryEvictResponses` also ends responses whose first frames are sent.

## What held

- No refused write was applied. Two runs with kills, cut links, moves and cancellations had 78,600 refusals, and the runs with slow commits had 297,000.
- Nothing was refused during pauses of 2 s of a storage node or the gateway at 5,000 to 6,000 requests/s, or in bursts of about 16,000 requests with kills and cancellations.
- TLS values of up to 1.4 MB were intact on slow links, also with cancellations. So were smaller ones on 3,000 connections.
- 19,200 namespace watches on 8 gateways, whose storage nodes refused feeds, missed no event through moves and cut links.

## Leads

- With two clusters of 12 gateways on the same saturated CPUs, 3 and 6 gateways shed their clients. Gateways that are all starved should keep them.
  The checker does not resume a watch, so those gateways' watches are unchecked. Two earlier runs of this size ended without a diagnosis.
- One of five runs of N890's fix with syncs of 700 ms stalled for 8 and 14 s. Its logs were not kept.
- Not run: a restore, import or undo under refusals, a range delete in an overload, a gateway that is limited by its CPU, and kshard-apiserver.
