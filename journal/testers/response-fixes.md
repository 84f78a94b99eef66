# Finds of a model tester of response-fixes

Tested at e27e2fa: the fixes of N321 (a358264), N322 (58ea1e8, e27e2fa), N323 (50f340d) and N324 (0845e1f). The scripts are in `test/reproductions/response-fixes/`.
No run showed a lost write or a wrong answer. All finds concern the settings that e27e2fa adds to `docs/api-servers.md#proxies`.
The statements about its parent refer to that commit's documents; its binary was not run with these settings.

## N361: behind nginx, one unreachable shard or one long range delete stops all shards

- **Severity:** outage. **Promise:** P5, AP12, and `docs/etcd-api.md#deleting-a-range`: other keys continue.
- **Trigger:** nginx has `grpc_read_timeout 15s`. One put a second waits for a shard without a majority, or, without any fault, for a range delete of 150,000 keys (`RANGE_DELETE=1`).
- **Result:** 214 and 193 of 450 puts on a healthy shard got status 502 within 45 s. With the range delete, 171 and 215 did.
- **Cause:** a gateway lets a request wait for 20 s. nginx counts its own timeout as a failure of the gateway, and by default then avoids it for 10 s. It logs `no live upstreams`.
- **Remedy:** `max_fails=0` for each server, after which each call that selects a hung gateway waits for `grpc_connect_timeout`. A timeout of 30 s also passes with the unreachable shard, but longer calls remain.
- **Script:** `nginx-timeout-stops-healthy-shards`, 2 of 2 runs for each trigger, 55 s. **Controls**, with the unreachable shard: no failure with an hour, `READ_TIMEOUT_SECONDS=30` or `SERVER_SETTING=max_fails=0`.
- **Parent:** no. Its timeout is an hour.

## N362: HAProxy's health check marks every gateway with TLS as down

- **Severity:** outage, as soon as an operator follows step 4 of the changelog's upgrade notes. **Promise:** AP12.
- **Trigger:** no fault. The server lines have `ssl alpn h2` and `check port METRICS_PORT check-proto h1 on-marked-down shutdown-sessions`.
- **Result:** both checks get status 400, HAProxy has no server, and a put gets 503.
- **Cause:** `--cert-file` also covers the metrics address, but a check with `port` uses no TLS by default.
- **Remedy:** add `check-ssl` with TLS, which is the control.
- **Script:** `haproxy-check-fails-with-tls`, 2 of 2 runs, 15 s. **Parent:** no. It prescribes no check.

## N363: behind HAProxy, an interrupted restore cannot be repeated

- **Severity:** other, minor. The document sends `kshard` commands to the gateways' own addresses, but gives only nginx's timeout as the reason. **Promise:** `kshard help restore`: an interrupted restore can be repeated.
- **Trigger:** `kshard restore` through HAProxy is killed, and repeated after 10 s.
- **Result:** it fails with status 503, and suggests checking the TLS flags and the coordinators.
- **Cause:** all gateways fail `/readyz` while a restore is unfinished.
- **Remedy:** state that advice for HAProxy too.
- **Script:** `haproxy-check-blocks-restore`, 2 of 2 runs, 70 s. The control, with a gateway's address, passes. **Parent:** no. It prescribes no check.

## N364: behind nginx with TLS, a watch that starts as its gateway hangs does not move

- **Severity:** outage of single watches, with a narrow window. **Promise:** P8, and "watches move after about 20 s". The known issue covers only nginx without TLS to the gateways.
- **Trigger:** one of two gateways gets SIGSTOP while 200 watches start within 0.4 s.
- **Result:** one watch had no created response, event or error when the run ended 110 s later.
- **Cause**, inferred from N322: the TLS handshake has finished, and nginx starts its read timeout only at the response's headers.
- **Remedy:** extend the known issue.
- **Script:** `starting-watch-stalls-behind-nginx`, 2 of 3 runs, 115 s, and 0 of 1 with starts 10 ms apart. The control, which pauses the gateway 10 s later, passed twice.
- **Parent:** yes, as a part of N322.

## N365: without `keepalive`, nginx carries about a tenth of the calls

- **Severity:** other. It breaks no promise, but no document names this cost.
- **Result:** 64 writers needed 35 and 27 s for 6,400 puts through one nginx process, against 1.4 and 3.3 s with `keepalive 100`. The machine was shared.
- **Cause:** each call opens a connection with mutual TLS.
- **Script:** `PROXY=nginx-tls WRITER_COUNT=64 PUT_COUNT=100 VALUE_BYTES=1000 concurrent-writes` prints the times. The control adds `UPSTREAM_SETTING='keepalive 100;'`. **Parent:** no. It allows `keepalive`.

## Tried without a find

- N323, `deletion-responses`: 1,023 range deletes on four shards in five runs, with up to 300 writers, 12 deleting clients, 70 KB values, 82 moves and 17 faults of storage nodes.
  No call failed, and each range was empty at its response's revision.
- N321, the scripts of `api-clients` behind HAProxy: 14 crashes, six SIGTERMs, three pauses with `shutdown-sessions`, and `mixed-calls` with and without faults. No write applied twice, and no call failed at a SIGTERM.
- `proxied-errors`: puts of up to 3 MB and with unknown leases have the same status through HAProxy.
- `concurrent-writes`: eight bursts of up to 30,000 writers or 1.4 MB through HAProxy had no more refusals than at 63cfb21.
- `tls-proxy-failover`: all watches left a paused gateway, once behind each proxy. A third run, behind nginx with `max_fails=0`, left 1 of 30 stalled, which led to N364.
- N324: `empty-member-list-disconnects-clients` passes. The rest of that fix was only read.

## Leads

- By reading: an uninterrupted restore or import through HAProxy ends once the check has failed, and `restore --abort` fails as in N363.
- By reading: lists that wait for over 15 s in a relist storm cause N361 too.
- Not run: range deletes beside a paused gateway, a slow link, a compaction or a recovery; kube-apiserver behind the new settings.
