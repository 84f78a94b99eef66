# Finds of a model tester of apiserver-clients

Tested at f1a2bdc. The scripts are in `test/reproductions/apiserver-clients/`, and paths are under `internal/gateway/`.
No lost write, lost event or wrong list was found. N521 to N523 and N526 need a gRPC proxy, which had every setting of `docs/api-servers.md#proxies`.
They were not run on etcd. The causes come from the code, the proxies' logs and the controls; no patched build has confirmed them.

## N521: behind a gRPC proxy, 150 concurrent watch-lists stop the other requests for their type

- **Severity:** outage. **Promise:** P9, which also holds within one connection; B2, LV1, AP12.
- **Trigger:** no fault. kube-apiserver 1.37 has no cache, and 150 clients each read a watch-list of 40 MB at up to 400 KB/s.
- **Result:** gets and creates of ConfigMaps in another namespace time out after 15 s until the run ends: 590 of 592 behind nginx, and all 591 behind HAProxy in `mode http`.
- **Cause:** each watch-list holds a RangeStream on its type's connection. nginx allows 128 streams on a connection and HAProxy 100, where a gateway allows 65,536.
- **Remedy:** add `http2_max_concurrent_streams` and `tune.h2.max-concurrent-streams` to the settings.
- **Script:** `watch-lists-exhaust-proxy-streams`, 80 s; 2 of 2 runs for each proxy, one of them with clients that did not read.
  **Controls:** no failure with `PROXY=none`, or with either proxy's limit at 10,000 in `PROXY_SETTING`.

## N522: behind nginx, the documented rolling restart fails the calls of all clients

- **Severity:** outage. **Promise:** P8, AP12, `docs/operations.md#restart-nodes`. It was a lead of api-clients.
- **Trigger:** each node gets SIGTERM after `--wait-until-safe`, and starts 0.3 s after its exit. The script also waits until each of the two gateways serves, and 2 s longer.
- **Result:** all puts get status 502 for 7 s (71 and 76 puts), although a gateway always serves.
- **Cause:** nginx's defaults, `max_fails=1` and `fail_timeout=10s`, exclude a gateway for 10 s after one refused connection. It logs `no live upstreams`.
- **Remedy:** `max_fails=0`, whose cost N361 states, or over 10 s between the restarts of gateways.
- **Script:** `rolling-restart-stops-all-clients`, 30 s; 2 of 2 runs, and 0 of 1 with `DOWNTIME_MS=0` at its ten calls a second.
  **Controls:** no failure without a proxy, behind HAProxy in either mode, or with `SERVER_SETTING=max_fails=0`.

## N523: behind nginx, one client's stalled upload or invalid key fails the calls of all clients

- **Severity:** outage. **Promise:** P9, P8, AP12.
- **Trigger 1:** a client's link stops inside two puts of 500 KB.
- **Trigger 2:** two calls of `etcdctl put` have a key of 4 KB that only names a type.
- **Result:** all puts of another client get status 502 for 10 s (100 to 107 puts), while all nodes are healthy.
- **Cause 1:** after a minute, `resetStalledStream` (`grpcserver/connection.go`) resets the call without response headers.
- **Cause 2:** the error quotes the key, and `maxStatusMessageLength` (`grpcserver/headers.go`) allows headers above nginx's `grpc_buffer_size` of 4 KiB.
  nginx counts both as a failure of the gateway, as in N522.
- **Remedy:** end a stalled call with a status, and shorten messages; or `max_fails=0`.
- **Scripts:** `stalled-upload-stops-all-clients`, 80 s, and `long-error-stops-all-clients`, 17 s; 2 of 2 runs each.
  **Controls:** no failure with `PROXY=none`, `SERVER_SETTING=max_fails=0` or `NAME_BYTES=100`.

## N524: the created response of a watch with a start revision is below an acknowledged write

- **Severity:** wrong answer, minor. kube-apiserver ignores that header. **Promise:** P6, B1. It was a lead of api-clients.
- **Trigger:** no fault. A client puts a key, and then opens a watch with a start revision on the same gateway.
- **Result:** the header's revision is below the put's in 100 of 100 rounds. A client that takes it for the end of its replay would miss its own write.
- **Cause:** `Stream.Create` (`watch/stream.go`) uses `GetKnownRevision`, which the replies to the gateway's own writes do not raise.
- **Remedy:** raise that revision with each reply, and document that the header can trail the writes of other gateways.
- **Script:** `created-header-precedes-write`, 5 s, 2 of 2 runs. **Controls:** 0 of 100 without a start revision, and on etcd (`USE_ETCD=1`).

## N525: a gateway can miss the outage of a shard that has only lists waiting, and holds them all

- **Severity:** outage (F33's kind). **Promise:** P5, and `docs/failures.md#the-model`: after 8 s without a leader, a gateway holds only eight lists.
- **Trigger:** no proxy. Both followers of a shard are killed, and a third gateway sends it one put. 150 callers list that namespace through two gateways that write nothing there.
- **Result:** 137 to 150 lists wait in each sample until the run ends after 30 s, where the other runs fall to 16 on two gateways.
  By reading, they would occupy kube-apiserver's seats; that was not run. Behind nginx, it probably explains the long stalls of N526.
- **Cause**, by reading: the former leader refuses scans with `StatusBusy`, and `observeResult` (`internal/net/shardclient/leader.go`) forgets a leader only at `StatusNotLeader`.
  Each refusal thus counts as contact with the leader, and `getOutageDuration` stays near zero. Why some runs escape was not determined.
- **Remedy:** count no reply as contact whose header does not name its sender as the leader.
- **Script:** `dead-shard-holds-all-lists`, 35 s, 2 of 4 runs. An earlier version, which killed two fixed nodes and sent no put, showed it in 3 of 10.
  **Controls:** 0 of 3 if a follower survives (`KILL_LEADER=1`), and no list waits without the kill.

## N526: behind a gRPC proxy, a shard without a majority stalls the calls for a healthy shard

- **Severity:** outage. **Promise:** P5, LV7, AP12.
- **Trigger:** that of N525's earlier version, with puts for another namespace of the type on the same clientv3 connection.
- **Result:** the puts wait 8 s: 2 of 2 runs behind HAProxy in `mode http`, and 1 of 6 behind nginx. In three other runs behind nginx, 71 to 230 puts timed out after 15 s.
  The remaining two passed; in the one that recorded them, the survivor answered the lists.
- **Cause:** the waiting lists take all of the connection's streams, as in N521.
- **Script:** `dead-shard-exhausts-proxy-streams`, 50 to 65 s. It now has N525's trigger. **Controls:** no stall without a proxy (four runs), without the kill, or with nginx's limit at 10,000 (one run each).

## Tried without a find

Each ran once unless stated.

- `check-large-lists`, on gateways of 256 MiB, directly and behind HAProxy: 423 lists of up to about 100 MB, as pages, Ranges and RangeStreams, agreed with a model during 90 placement commands and 26 faults.
  No list failed at a fault of a storage node. Each stream had its header in the chunk with its last key, as kube-apiserver 1.37 needs.
- `check-mixed-load` behind nginx: 28,500 calls, with oversized and canceled ones, failed no call of another client.
- `check-steady-streams`, five runs: 60 to 300 RangeStreams on one connection, read at 50 to 400 KB/s, with round trips of up to 10 ms. Four more runs exceeded their timeout on an overloaded machine, and have no result.
- One and four unread watch-lists behind HAProxy delayed no other request.
- Only read: TLS, TTLs across moves, bookmarks, and the records of discarded changes. Not run: kubectl, and several API servers at once.

## Leads

- `check-concurrent-watch-lists`: in 2 of 4 runs with its defaults, 4 and 10 of 150 watch-lists failed with `Internal: unexpected EOF`, although their clients read at full speed from a saturated API server.
  The probable cause is `isClientStalled` (`account.go`), because gRPC renews a large window only after a quarter of it has been read. The failing runs did not record `kshard_lists_aborted_total`.
  Seven runs with other settings passed, as did one on etcd.
- By reading: errors for an unreachable shard also quote the key, so a get of a long name through kube-apiserver can cause N523. One run with clientv3 did not show it.
- kube-apiserver 1.37 sends most lists as RangeStream, which clientv3 does not repeat. A failure of a gateway therefore fails lists that 1.34 would repeat.
