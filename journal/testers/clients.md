# Finds of a model tester of clients at 646295f

All ran on the unchanged programs: three coordinator and storage nodes and one gateway, on four shared CPUs. Causes are from reading
the code, and paths are under `internal/`. None lost data or gave a wrong answer. Every control exits 0.

## 1. Idle connections without a certificate to the peer ports stop every node
- **Promise:** FC9, P9. **Trigger:** a TLS cluster under writes, with a limit of 4,096 open files. 4,096 TCP connections to each peer port send nothing.
- **Expected:** refusals. **Got:** all three storage nodes exit with `too many open files`.
  The systemd unit's limit of 1,048,576 was not tested; there find 3 should come first.
- **Cause:** `net/transport/handshake.go:180` accepts without a bound. `server/process/descriptors.go` bounds only the client and metrics ports.
- **Repeated:** 2 of 2. **Control:** the same connections to the metrics ports.
- **Script:** `peer-port-connections-exhaust-open-files.py`, 15 s.
- **Fix:** bound the peer connections that are in their handshake, and close the oldest one.

## 2. Watches on overlapping ranges stall the storage nodes, and cause elections
- **Promise:** P9, LV1. **Trigger:** one clientv3 connection has 5,000 watches whose ranges overlap while none contains another. Three writers
  put 1.4 MB values inside all ranges. kube-apiserver's ranges nest, so it does not send this.
- **Expected:** a 100-byte put to another shard within 10 s. **Got:** up to 11 and 18.5 s, 14 and 7 puts in 40 s, and 25 and 36 elections.
- **Cause:** each range gets its own feed (`gateway/watch/feed.go:79`). `replica/feed.go:168` encodes the value once for each feed on the event loop,
  and `net/transport/link.go` (`Send`) encodes before it checks the queue.
- **Repeated:** 2 of 2. With 10,000 watches and one writer of 1 MB, puts averaged over 2 s and stayed below 10 s.
- **Control** (all watches on one range): 255 and 267 puts, and only the 5 elections of the start.
- **Script:** `overlapping-watches-stall-storage-nodes.py`, 55 s.
- **Fix:** widen overlapping feeds to their namespace or type. Bound the feed bytes of a batch, and give the other feeds a gap.

## 3. Incomplete TLS handshakes take a node to 1.9 times its memory limit
- **Promise:** P9, FC1. **Trigger:** 3,840 connections, fewer than the gateway's limit, send 65,500 bytes of a ClientHello. No certificate is needed.
- **Expected:** at most 256 MiB. **Got:** 479 to 483 MiB on the gateway (client port), and 484 to 487 MiB on a storage node (peer port).
- **Cause:** nothing counts the buffers of crypto/tls: `gateway/grpcserver/server.go:148`, `net/transport/handshake.go:180`. The metrics port was not tested.
- **Repeated:** 2 of 2. **Control** (100 bytes on each connection): 82 MiB.
- **Script:** `incomplete-tls-handshakes-exceed-memory.py`, 15 s.
- **Fix:** that of find 1, on all three listeners, with a bound that follows from the memory limit.

## 4. One paused client fails the large writes of another for about a minute
- **Promise:** FC5 (a stopped call ends after 2 s if others need the memory), P9.
- **Trigger:** SIGSTOP of a clientv3 process with 60 puts of 1.4 MB in 60 namespaces, on a gateway with 1 GiB. Another process puts one such value at a time, in another type of the shard.
- **Expected:** success. **Got:** four consecutive puts wait 12 s each and get `too many requests`, over 51 s.
- **Cause:** an admitted request is charged to `frontend.pending`, and not to the server's budget (`gateway/grpcserver/input.go:202`). `isLowOnMemory`
  (`gateway/grpcserver/memory.go:150`) sees only the latter, so only the timeout of 1 minute applies. By calculation, `gateway/frontend/pending.go:89`
  exempts the second client from a share of about 2 GiB, if one shard is affected.
- **Repeated:** 2 of 2. With 512 MiB and 1 MB, one put failed in each of 2 runs. **Control** (SIGKILL): 0 of 61 failed.
- **Script:** `paused-client-blocks-large-writes.py`, 75 s.
- **Fix:** treat memory as contended while `pending.waiting` is not empty.

## 5. Slow readers make the gateway drop the responses of a fast client
- **Promise:** P9, FC2. **Trigger:** 24 clientv3 connections read at 500 KB/s, each with 40 Gets of 1 MB objects, on a gateway with 512 MiB. Another client
  sends one update with a stale revision at a time, for a 1 MB object on another shard.
- **Expected:** the current object. **Got:** 36 of 136 and 36 of 113 calls get `Unavailable: the response was dropped`. Its Gets, which clientv3 retries, all succeed.
- **Cause:** a connection may hold half of what remains, so the remainder falls below one response. `gateway/grpcserver/memory.go:110` then drops the response
  of a connection that holds nothing. A slow reader never counts as stalled.
- **Repeated:** 3 of 3, one with 16 readers. Eight readers at 2 MB/s do not show it. **Control** (no readers): 0 of 137.
- **Script:** `slow-readers-drop-other-responses.py`, 50 s.
- **Fix:** let a connection without queued responses exceed its share, and drop from the largest holder.

## 6. SETTINGS frames on one connection stall the others for over 20 s
- **Promise:** P9, LV1. **Trigger:** 60,000 open streams, then 1.5 MB of SETTINGS frames that alternate the initial window size. No ordinary client sends this.
- **Expected:** `etcdctl put` within 10 s. **Got:** up to 30 s and 21 s.
- **Cause:** `gateway/grpcserver/input.go:325` visits every stream for every frame, about 8,700 times for one read.
- **Repeated:** 2 of 2. **Control** (a constant size): at most 0.08 s.
- **Script:** `settings-frames-stall-gateway.py`, up to 130 s.
- **Fix:** store stream windows relative to the initial size, or close a connection that changes it too often.

## 7. Idle watches on overlapping ranges stall a gateway's event loop
- **Promise:** P9, FC7. **Trigger:** a client opens up to 30,000 watches like those of find 2, below the limit. There are no writes.
- **Expected:** `/livez` answers. **Got:** 503 for 11 of 44 and 6 of 49 probes in 80 s. In one run of 10 minutes, the creates had not finished and `etcdctl put` took 12 s.
  Within the first minute, puts stayed below 10 s (3 runs).
- **Cause:** every 10 s each feed calls `findWidestFeed` (`gateway/watch/feed.go:104`), which visits every feed that contains its start. That is quadratic.
- **Repeated:** 2 of 2. **Control** (disjoint ranges): 0 of 80.
- **Script:** `idle-overlapping-watches-stall-gateway.py`, 85 s.
- **Fix:** the wider feeds of find 2.

## 8. Unread sockets take a gateway to twice its memory limit
- **Promise:** P9, FC1. **Trigger:** 3,072 connections with a receive buffer of 8 KiB each send one Get of 250 KB, and do not read. With default buffers the kernel absorbs that size.
- **Expected:** at most 256 MiB. **Got:** 591 and 500 MiB.
- **Cause:** `gateway/grpcserver/connection.go:184` keeps the unwritten output, up to about 256 KiB for each connection, after its charge was released. F41 has another cause.
- **Repeated:** 2 of 2. **Control** (the responses are read): 69 MiB.
- **Script:** `unread-sockets-exceed-gateway-memory.py`, 25 s.
- **Fix:** charge the backlog, and close the oldest stalled connection when that budget is full.

## 9. The expiry of many long keys takes a storage node past its memory limit (minor)
- **Promise:** P9, FC1. **Trigger:** 65,000 watched keys of 4 KB expire in the same second.
- **Expected:** at most 256 MiB. **Got:** 342 MiB on one node, and 362 MiB with 60,000 keys. The expiry took 51 and 79 s.
- **Cause (not confirmed):** `replica/cleanup_expiry.go:78` bounds the listing and the window by the number of keys, not by their bytes.
- **Repeated:** 2 of 2. 40,000 keys reached 251 MiB. **Control** (short keys, values of 4 KB): 179 MiB, and 2 s.
- **Script:** `simultaneous-expiry-exceeds-memory.py`, 140 s. On busy CPUs it exits 2, because the writes do not finish in time.
- **Fix:** bound both in bytes.

## Run without a find
- HTTP/2 and protobuf fuzzing during moves: 369,182 generated calls on 2,449 connections, with boundary integers (Range limits above 2^40 excluded, which is F2),
  binary and long keys, resets, padding and altered bytes. No exit, no leaked gauge, and 1,307 probes succeeded.
- A sequential model, not a real etcd, during 49 moves and splits with compaction: 9,657 puts, 14,567 pages and streams, 3,612 watches.
  One watch of all keys had one extra event. It is probably the harness's own delete of `/probe`, which the model omitted; that was not confirmed.
- Leases during 17 random moves, splits, kills, pauses and stops: 48,031 writes and 18,067 expiries. None was early or missing; the latest was 2.0 s late.
- 12 slow list readers beside other lists (2 runs), and the simultaneous expiry of 20,000 values of 30 KB (1 run).

## Leads
- A stalled call is reset with ENHANCE_YOUR_CALM (`gateway/grpcserver/connection.go`, `checkTimeouts`), so an applied write with `prev_kv` may end as `ResourceExhausted` (AP3, AP7).
- Idle connections without a certificate can fill the metrics port's `LimitListener`, which would block `/livez`, and the gateway's connection limit for a minute.
- `maxRaisedMarkCount` (`storage/mvcc/marks.go`) assumes short names: 50,000 namespaces of 4 KB would take 200 MB.
- After SIGTERM, a connection lingers for only 2 s after its last write, so a slow reader may get a reset within OP7's 5 s.
- Not tested: malformed peer messages after the handshake, the exact request size limit, an undo at the size or TTL limit, and anything through kube-apiserver.
