# Test of the API tier's fixes

A model tester read the fixes of E21 to E30, D26, D30, D51 and N625 to N628, and ran kshard and kshard-apiserver as separate processes on 3 shared CPUs.
It started at 70fcf038 and followed the fixes up to 4ccbbe86. The control was kube-apiserver 1.37, or the same script without its trigger.

## Finds

| Bug | Result | Last run |
|---|---|---|
| N731 | A resumed watch repeats one read forever | Passes at 832e59b3, both scripts |
| N732 | Idle watches delay another informer's events by up to 45 s | Passes at 832e59b3 |
| N733 | Slow readers block all new watches of their type | Passes at 832e59b3 |
| N734 | A failed conversion with a stalled client ends the process | Passes at 832e59b3 and e89a4d13 |
| N735 | The sample HAProxy does not multiplex watches | Not run after 9e84f2df, which keeps one connection for each watch |
| N736 | Clients that read are aborted, and none finishes | No abort at e89a4d13, where 37 of 100 finished in 100 s. kube-apiserver finishes all in 24 s. |
| N737 | N733 remains with small objects | Passes at 4ccbbe86 |

## What held

| Check | Counts |
|---|---|
| Watches and lists equal kube-apiserver's history. They cover a type, a namespace or an object, with 5 selectors, from snapshots and old revisions, while nodes are killed, stopped and paused. | 3 runs: 3,049 watches and lists, 84,877 events, 2,253 bookmarks, 68 faults, no violation. Each ended with about 1,585 goroutines and only the server's own 2 watchers of the type. |
| A node gets its pod's Secret at once and loses it within 10 s, and no other node gets it, while nodes and the API server are paused or killed. | 1,331 pods, 11 faults, no wrong decision, 4 answers with status 500 |
| A watch of a healthy namespace starts while 100 nodes retry watches that need a dead shard. | 2 runs, within 0.9 s |
| Behind the sample HAProxy, an unread watch does not delay the client's informers. | 600 updates, within 0.1 s |

## Leads

- 500 idle watches without bookmarks that have read one ConfigMap of 900 KB take the server to 1,420 MiB, in one run. Their encoders' buffers are outside the budget.
  kube-apiserver takes 1,120 MiB, and watches with an informer's parameters 465 MiB.
- Only about 10 slow clients of a type read initial events at a time, so many of them take several times as long as with kube-apiserver (N736).
- From the code: a slow reader cannot yield while the flow `slow clients` is full, and events of Services, PersistentVolumeClaims and tables are encoded for each watch outside the budget.
- Read but not run: the 503 answers for tokens and admission, policy parameters, the decryption check, paged lists in another version, and writes during a gateway's pause (N627, N628).
- Not tested: TLS to the store, a KMS provider, WebSockets, etcd in an override, moves under open watches, 100,000 watches, and 3,000 controllers behind HAProxy.
