# API clients: expiry, TLS, webhooks and proxies

A model tester ran the unchanged programs of 25960d19 as separate processes on 5 CPUs of a shared machine.
A checker compared lists, pages, watches, watch-lists and informers with a reference watch on kube-apiserver 1.37.
Its six runs below covered about 11,000 lists and 112,000 watch events, and had no wrong answer or lost write.

| Run | Result |
|---|---|
| Two upgrades from v0.6.0 with TLS, a downgrade in between, and certificates of 60 s. The second used kshard-apiserver of both releases, and 1.34 with its cache. | No violation |
| Conversion and admission webhooks and KMS v2, with 31 faults of nodes and servers, 19 of the plugins, and 7 changes of the storage version | No violation |
| 3,000 informers, whose server was paused beyond `max_history_age` | All converged; the relists took under 30 s, in 958 MiB |
| Gateways of 256 MiB, under a clientv3 flood of reads and watches | No violation, but only two refusals: 429 for a watch, and 500 for a write |
| The HAProxy sample, with 7 restarts of API servers | No violation. In separate runs with SIGKILL and SIGTERM, none of 90 informers relisted. |
| TLS after idle periods of 15 to 32 s, an expiry of all certificates, and a replacement of the CA | Correct; requests recover 3 to 5 s after the renewal |
| 100,000 watches of single Secrets on one kshard-apiserver, with two gateways of 1 GiB | Each got exactly its two events, the second after a gateway was killed. The server peaked at 13.3 GiB. |

## Finds

Each repeated, and passed without its trigger. kube-apiserver passes N920 to N922.

- **N920: a hung conversion webhook blocks the watch-lists of all other types**, for over 400 s. `sendGroups` decodes a whole group
  while it holds its reservation, and each new flow may take the last bytes of the budget. Six selector shapes of one type suffice,
  or one start of kube-controller-manager with `WatchListClient` and 22 types on that webhook.
- **N921: those watch-lists keep their seats of priority and fairness.** 60 of them hold 360 of 368 seats, and another account's get
  takes 13 s or gets 429. `maxSeatWait` covers neither decoding nor the wait for memory behind it.
- **N922: a KMS outage fails the Secrets whose seed is newer than the server's start.** Only the start fills the cache of keys,
  whereas kube-apiserver's informer fills it at each write. The table of differences omits this.
- **N923: the HAProxy sample keeps the watches of a lost or paused API server.** It answers the clients' pings itself, so only its
  2-hour timeout ends them. kube-controller-manager kept its lease, and created no ReplicaSet in 660 s.
  With `on-marked-down shutdown-sessions`, it created one at once.

## Leads

- From the code: a hung KMS plugin, or a slow webhook with many objects, takes the path of N920.
- From the code: long-lived encoder reservations can hold 72 of the 96 MiB, so a group with an object of 1.5 MiB may starve in a storm.
- From the code: clientv3's `GetStream` sends without checking its context, so an abandoned streamed list may leak a goroutine and two chunks.
- `/livez` failed in 2 of 16 probes during the flood. The CPUs were saturated, and the cause was not traced.
- Not run: sustained overload refusals, the Node authorizer under these faults, and nginx.
