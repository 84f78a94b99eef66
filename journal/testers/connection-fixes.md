# Finds of a model tester of connection-fixes at 5325ca8

`PROGRAM=kshard-v0.4.0` runs a script on the earlier release.

## 1. A list on a slow link gets the large puts of its own connection reset (regression from N24)

- **Promise:** P9 ("within one connection too"), FC4. FC5 ends only calls of a client that has stopped.
- **Trigger:** one clientv3 connection repeats a list of 8 MB on an otherwise idle gateway of 1 GiB. Its link drops from 100 to 1 MB/s in each direction.
  It then sends 16 puts of 800 KB to 16 namespaces. The client never pauses.
- **Expected:** all succeed, as with v0.4.0 (2 of 2 runs).
- **Got:** 13 of 16 fail with `ResourceExhausted ... ENHANCE_YOUR_CALM`, in 3 of 3 runs. The control, without the list, passes.
- **Cause:** `internal/gateway/grpcserver/memory.go:201-207`. The 2 s start at `admitInput` (`input.go:245`), but the WINDOW_UPDATE that lets the client send
  waits in the socket behind megabytes of the list. Output no longer counts as progress. `hasStarvedFlow` (`frontend/large_request.go:97`) is true although
  memory is free, because the connection's other namespaces wait for its own upload limit. Each reset admits the next request, which is reset too.
- **Possible fix:** start the timeout once the client has the WINDOW_UPDATE (a PING behind it, or SIOCOUTQ), or count WINDOW_UPDATEs from the client as a sign that it runs.
  A flow that waits only for `maxUploadBytes` should not count as starved.
- **Script:** `list-on-slow-link-resets-large-puts.py`

## 2. Distant TLS clients that connect at once wait beyond the stall bound (regression from N23)

- **Promise:** LV1 (10 s plus 20 round trips), FC7 (16 connections per MiB).
- **Trigger:** 3,000 clientv3 connections (50 API servers with 60 each) open to a gateway of 256 MiB at a round trip of 600 ms, and each sends one small put.
- **Expected:** at most 22 s. v0.4.0 takes 9.3 s.
- **Got:** 34 s, and about 1,100 calls exceed the bound, in 2 of 2 runs. The control, without the delay, passes.
- **Cause:** `internal/server/process/budget.go:92`. A handshake holds its slot for a round trip, and there is one slot for 64 permitted connections.
  Filling a gateway thus takes up to 64 round trips, at any memory limit up to 3 GiB. Each slot is charged 128 KiB, though a real handshake reads about 4 KB.
- **Possible fix:** charge a handshake by the bytes that it has read, so that only large ones take a full slot.
- **Script:** `distant-tls-clients-connect-slowly.py`

## 3. An idle gateway refuses a burst of large puts of a distant client (regression from N24; minor)

- **Promise:** FC2, FC4 (a request waits only for memory), LV11; docs/flow-control.md: "one client can use much of an idle gateway".
- **Trigger:** 25 puts of 750 KB on one connection, a round trip of 500 ms, and a gateway of 256 MiB. Also 80 puts of 800 KB at 200 ms.
- **Expected:** all succeed, as with v0.4.0 (3 of 3 runs).
- **Got:** 4 to 12 get `too many requests`, in 4 of 4 runs with 25 to 80 puts. The control, without the delay, passes.
  With 1 GiB and 150 ms, this build did better than v0.4.0 in one run.
- **Cause:** `internal/gateway/frontend/large_request.go:95`. The upload limit is 0.7 MB here, so one put is admitted per round trip, and the rest reach `admissionTimeout`.
- **Possible fix:** a minimum of several MiB for that limit, or no timeout for a request that waits only for it while its connection's uploads advance.
- **Script:** `distant-client-gets-large-puts-refused.py`

## 4. Concurrent large puts deadlock on a new connection of HAProxy (made worse by N24; the worst find)

- **Promise:** AP12, P9, LV1. There is no fault and no slow link.
- **Trigger:** HAProxy 2.6 with the documented settings, and an idle gateway of 1 GiB. The first calls on HAProxy's connection to the gateway are 20 puts of 800 KB to
  20 namespaces. It also failed after a get and 15 idle seconds on the client's connection, presumably because HAProxy closes idle server connections.
- **Expected:** all succeed, as with v0.4.0 (6 of 6 runs).
- **Got:** 13 to 16 fail with `Unavailable ... REFUSED_STREAM` after 1 to 2 s, in 5 of 6 runs. With 256 MiB, one of only two puts got `too many requests` after 12 s (1 of 2 runs).
  With `PUT_COUNT=80`, all 80 fail, the last at their deadline of 34 s. **v0.4.0 has that case too** (2 of 2 runs each).
  The control, with one get just before the puts, passes, also with 80 puts.
- **Cause, inferred from the control, without a packet trace:** `internal/gateway/grpcserver/input.go:348` sets `isProxy` at HAProxy's large WINDOW_UPDATE, which
  comes only after the first response data. Until then streams have 32 KiB windows. HAProxy stops reading its client at the first stream that awaits admission, so the admitted
  ones never complete. v0.4.0 paused a stream only without memory. The upload limit (`frontend/large_request.go:95`) now does so far sooner, and `memory.go:207` resets the admitted streams.
- **Possible fix:** recognize a proxy earlier (its SETTINGS), or widen the windows of a connection's paused streams once its admitted uploads get no input.
- **Script:** `new-haproxy-connection-deadlocks-large-puts.py`

## 5. On a slow link, the uploads of a busy HAProxy connection are reset as stalled (regression from N24)

- **Promise:** AP12, P9, FC5 (nothing has stopped, and nobody else needs the memory).
- **Trigger:** the puts of find 4 after one get, so that the proxy is recognized, over a link of 1 MB/s from HAProxy to the gateway.
- **Expected:** all succeed in 16 s, as with v0.4.0 (3 of 3 runs).
- **Got:** 4 to 6 of 20 fail with `Unavailable ... REFUSED_STREAM`, in 3 of 3 runs. The control, without the rate limit, passes, as does 3 MB/s.
  At 12 MB/s, 14 of 70 puts failed, and none with v0.4.0 (one run each).
- **Cause, by reading:** `internal/gateway/grpcserver/memory.go:201` ignores the connection's input for a proxy. An admitted stream then counts as stalled while the
  link carries 2 s of other streams, including paused ones. `hasStarvedFlow` is true because of the connection's own upload limit, as in find 1.
- **Possible fix:** as in find 1, a flow that waits only for `maxUploadBytes` is not starved. That limit saves nothing for a proxy, whose paused streams send anyway.
- **Script:** `haproxy-on-slow-link-gets-large-puts-reset.py`

## 6. Concurrent lists collapse on a saturated link from the storage nodes (also in v0.4.0; near J27)

- **Promise:** LI6 (overload makes lists wait, not fail), P8.
- **Trigger:** 60 concurrent lists of 0.9 MB, 8 shards, and a link of 2 MB/s from the storage nodes to the gateway.
- **Expected:** about 30 s, which the same lists take in series (the control: 31 s).
- **Got:** 55 to 59 of 60 have not ended after 60 s, although the link was full and carried 120 MB. Each build failed 2 of 2 runs, and 2 more with other shard counts.
  2,500 point reads a second did not help. At 4 MB/s they end, after 2.3 times the necessary bytes.
- **Cause, by reading:** `internal/net/shardclient/replica.go:170`. A page times out after about 1 s while its reply is still queued. That releases its part of the bulk window, the late
  reply is discarded, and the retry queues behind it. The window has no limit when fewer than 10 point requests end in 100 ms (`internal/base/flowcontrol`, `isIdle`).
- **Possible fix:** accept late replies to scans, as for point requests, or extend the timeout while the peer's connection delivers bytes.
- **Script:** `lists-collapse-on-saturated-link.py`

## Run without a find

- 22 runs of cut links, paused, killed and throttled relays, and throttled nodes, 5 of them in mixed clusters: no wrong answer, and no stall above 7 s.
- One pause of 4 s each of a client and of a gateway during large puts, and a list beside 100 and 150 paused connections: no failed call.

## Leads

- A round trip of 1 to 1.2 s between all nodes, about 10 s after the first put, stalled requests for 7 to 32 s, and for 7 to 20 s with v0.4.0. One interval between two
  successful puts was 30.6 s, with a bound of 30 s. The long stalls whose logs were read coincide with the balancer's leadership transfers. The runs are too noisy to show a regression.
- J27's timeout in the bulk window's queue may break LI6. Find 6 hid it in all attempts.
- N28's writes of 4 KiB are below `minBulkWriteSize` (`grpcserver/ping.go`), so a distant client's window may then grow only every 5 s. No run filled enough sockets.
- Not run: N21, N25, N26, J26, J17's move, J28, T9's jitter, nginx, and a real API server.
