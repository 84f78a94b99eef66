# N322: behind a gRPC proxy, the watches of a hung gateway stall for an hour

**Found by** a model tester of the API and its clients. **State:** fixed for HAProxy, with new settings; open for nginx.

- **How it showed:** 120 s after SIGSTOP of one of two gateways, 6 (HAProxy) and 4 (nginx) of an API server's 11 watches were still stalled. Without a proxy they moved in 39 s.
- **Cause:** the proxy answers the client's keepalive PINGs and sends none itself. The documents prescribed timeouts of an hour, because an idle watch looked like a hung one.
- **Fix for HAProxy:** a `/readyz` check with `on-marked-down shutdown-sessions`. All 11 watches had their event after 11 s.
- **Tried for nginx (58ea1e8), and undone:** it has no active checks. The gateway sent a proxy a PING after 3 s without output on a connection with calls, so that `grpc_read_timeout` could be 15 s.
  An idle watch then survived 40 s, and one behind a frozen relay moved in 20 s.
- **What failed:** without TLS, 2 of 11 watches stayed stalled with a read timeout of 10 s. The kernel accepts connections for a paused process, and nginx apparently starts that timeout only
  at the response's headers or at the end of the request, which a watch never reaches. With TLS and no `keepalive` pool, the handshake times out instead.
  Those settings were [worse than the bug](N361-nginx-timeout-stops-healthy-shards.md).
- **Test:** `TestNginxEndsAWatchOnAHungServer` is the expected failure.
