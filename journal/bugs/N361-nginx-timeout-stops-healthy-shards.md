# N361, N364 and N365: the nginx settings for a hung gateway stop healthy shards

**Found by** [a model tester of the response fixes](../testers/response-fixes.md). **State:** undone; [N322](N322-proxy-hides-hung-gateway.md) is open again for nginx.

- **How it showed:** with `grpc_read_timeout 15s`, one unreachable shard or one long range delete made nginx refuse 171 to 215 of 450 puts on a healthy shard (N361).
  A watch that started as its gateway hung still stalled (N364). Without `keepalive`, nginx carried about a tenth of the calls (N365).
- **Cause:** a gateway lets a request wait for 20 s, and a range delete for longer. nginx counts its own timeout as a failure of the gateway, and avoids that for 10 s.
- **Fix:** the documents prescribe an hour again, and the gateway's heartbeats are removed. With `max_fails=0`, each call that selects a hung gateway would wait for 5 s, and N364 and N365 would remain.
- **Test:** `nginx-timeout-stops-healthy-shards` under `test/reproductions/response-fixes` uses the documented timeout. CI has no test of these settings.
