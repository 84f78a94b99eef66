# N364: behind nginx, a watch that starts as its gateway hangs does not move

**Found by** [a model tester of the response fixes](../testers/response-fixes.md). **State:** open, as a part of [N322](N322-proxy-hides-hung-gateway.md).

- **How it showed:** one of two gateways was paused while 200 watches started. With TLS and `grpc_read_timeout 15s`, one had neither a response nor an error 110 s later. `starting-watch-stalls-behind-nginx` still shows that.
- **Cause:** by inference, nginx starts its read timeout only at the response's headers.
- **Fix:** none is possible in a paused gateway. The documents no longer promise that watches move behind nginx (see [N361](N361-nginx-timeout-stops-healthy-shards.md)), and recommend a TCP load balancer.
- **Cost:** none.
- **Test:** `TestNginxEndsAWatchOnAHungServer` is the expected failure. Its watch gets no headers either.
