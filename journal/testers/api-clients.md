# Finds of a model tester of api-clients

Tested at 7e49007. The scripts are in `test/reproductions/api-clients/`, and paths are under `internal/gateway/`.
No lost write, lost event or wrong list was found. The causes come from the code and the controls; no patched build has confirmed them.

## N321: behind HAProxy in `mode http`, the crash of a gateway applies writes twice

- **Severity:** wrong answer. **Promise:** AP3 (a write applies at most once, and a definite answer is true), AP12. `docs/api-servers.md#proxies` prefers a TCP load balancer, but warns only of aborted calls.
- **Trigger:** HAProxy 2.6 with the documented settings is in front of two gateways, and one gets SIGKILL.
- **Result:** in three crashes, 22 and 40 creates were stored but answered `succeeded: false`; in one crash, 14. Through kube-apiserver 1.37, a single POST with `generateName` creates two objects, and reports no error.
  One run of `mixed-calls` (`PROXY=haproxy FAULTS=0 LARGE_VALUE_PERIOD=30`) applied a put twice without any fault, beside the errors of N143.
- **Cause:** HAProxy resets the calls that it has already forwarded with `REFUSED_STREAM`, as a trace of the client's frames shows. gRPC takes them for unprocessed and resends them, and the other gateway sees new requests. etcd was not run, and probably has the same result.
- **Remedy:** stop listing `mode http` as supported.
- **Scripts:** `haproxy-repeats-writes`, 3 of 3 runs, 20 s; `haproxy-duplicates-objects`, 2 of 2 runs, with 22 and 24 duplicates in ten crashes (1 of 2 runs with three crashes). **Controls** of the first, which all pass: no crash, SIGTERM, no proxy, nginx, and `PROXY=haproxy-tcp`.

## N322: behind a gRPC proxy, watches do not leave a hung gateway

- **Severity:** outage, with stale caches. **Promise:** P8, AP12, and `docs/failures.md`: a hung gateway stalls kube-apiserver for up to 40 s. The known issue also ends with the keepalive.
- **Trigger:** nginx, or HAProxy in `mode http` with a check of `/readyz`, has the documented timeouts of an hour. One of two gateways gets SIGSTOP.
- **Result:** behind HAProxy, 6 of 11 watches of kube-apiserver 1.37 had no event or error when the runs ended, after 120 s with the cache and 200 s without. With the cache, its `/readyz` succeeded, and a Secret from two minutes before was not found at `resourceVersion=0`.
  Behind nginx, 4 of 11 stalled, and other requests still timed out too.
- **Cause:** the proxy answers the client's keepalive itself, and keeps its streams to the gateway. By the settings, that lasts an hour.
- **Remedy:** document `on-marked-down shutdown-sessions`, with which all watches resumed in 10 s, or only TCP load balancers.
- **Script:** `proxy-hides-hung-gateway`, 2 of 2 runs for each proxy, 140 s. **Controls:** 39 s without a proxy, 37 s with `PROXY=haproxy-tcp`, and no stall without the pause.

## N323: a put survives a range delete whose response has a higher revision

- **Severity:** wrong answer. kube-apiserver sends no range deletes. **Promise:** B1 (revisions that clients can compare and resume from), and `docs/etcd-api.md`: "It deletes all keys of the range or none".
- **Trigger:** no fault. A range delete covers two shards, one with 500 keys, and another client puts a key on the other.
- **Result:** a list at the response's revision has that key, with a lower `mod_revision`. The order of the two responses' revisions is thus the reverse of the order of their effects. A client that deletes a prefix and then watches from the response's revision would never learn of the key.
  With one shard and one key, an earlier version of the script showed it in 1 of 20 deletions.
- **Cause:** `Deleter.runDeletion` (`rangedelete/deleter.go`) allocates that revision after every shard has lifted its fence. The document says that the hidden revisions end before it, but not that writes may precede it.
- **Remedy:** keep all fences until the last shard has finished, or document that the range need not be empty at that revision.
- **Script:** `keys-precede-range-delete-revision`, 10 of 10 deletions in each of 2 runs, 10 s. **Controls:** none without concurrent puts, and none on etcd (`USE_ETCD=1`).

## N324: a starting gateway reports no members, which disconnects clients permanently

- **Severity:** wrong answer and outage. kube-apiserver does not synchronize its endpoints. **Promise:** P8, AP10, and `docs/etcd-api.md#errors`: a starting gateway answers `Unavailable`.
- **Trigger:** all nodes restart, the gateways 5 s before the others. Clients use clientv3 with an `AutoSyncInterval` of 1 s.
- **Result:** `etcdctl member list` succeeds with no members. All 10 clients replace their endpoints with the empty list, from which they cannot recover. Their puts still failed 40 s after the cluster was healthy.
- **Cause:** `Frontend.listMembers` (`frontend/maintenance.go`) reads the view before its first state. `Node.listOtherGateways` falls back to the cluster file in that case.
- **Remedy:** answer `Unavailable` until the view has a state.
- **Script:** `empty-member-list-disconnects-clients`, 2 of 2 runs, 55 s. **Control** (the gateways start last): no failure. One restart of a single gateway in a running cluster (`ONE_GATEWAY=1`) did not show it.

## Tried without a find

- `mixed-calls`, once with TLS and once behind nginx: 175,000 answered and 123,000 canceled calls with random headers, including range deletes, during 66 placement commands and 18 faults. All responses agreed with the events, and no put applied twice.
- `controllers-under-faults`: kube-apiserver 1.34 and 1.37, each with and without the cache, and kube-controller-manager, during moves and faults of one or all nodes. Watch-lists agreed with the exact list at each bookmark in all runs.
  Before it enabled `podgc`, 5 of 12 runs ended with surplus pods. In the four that kept their data, as many pods were terminating; the three logs examined had a failed DELETE for each. One run with `podgc` passed.
- `kubernetes-clients/concurrent-history`, six runs with 460,000 writes: also with faults of all nodes, gateways of 256 MiB, frequent compaction and, in a modified copy, keys of up to 4 KB, one dense type, and a few hot keys.
- `kubernetes-clients/compare-with-etcd` with those long keys: no difference in 8,353 calls.
- A gateway that starts while cut off from all nodes withdraws within 3 s.
- Not run: proxies with TLS, etcd's grpc-proxy, cut links under these checkers, and etcdctl other than `member list`.

## Leads

- Behind nginx, restarts of both gateways 6 s apart gave status 502 for most writes, although one always ran (two runs). Its default `fail_timeout` of 10 s is the probable cause, and the documents do not name it.
- By reading: a watch that resumes on a starting gateway has `creationRevision` 0 (`watch/stream.go`). It then gets no bookmarks during its replay, and its history reads count as urgent.
- By reading: the headers of created responses for resumed watches, of cancellations and of Alarm have the gateway's last known revision, which can be below that of an acknowledged write (P6).
