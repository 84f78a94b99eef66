# N361: the nginx settings for a hung gateway stop healthy shards

**Found by** [a model tester of the response fixes](../testers/response-fixes.md). **State:** undone; [N322](N322-proxy-hides-hung-gateway.md) is open again for nginx.

- **How it showed:** with `grpc_read_timeout 15s`, one unreachable shard or one long range delete made nginx refuse 171 to 215 of 450 puts on a healthy shard.
- **Cause:** a gateway lets a request wait for 20 s, and a range delete for longer. nginx counts its own timeout as a failure of the gateway, and avoids that for 10 s.
- **Fix:** the documents prescribe an hour again, and the gateway's heartbeats are removed. With `max_fails=0`, each call that selects a hung gateway would wait for 5 s, and [N364](N364-starting-watch-stalls-behind-nginx.md) and [N365](N365-nginx-without-keepalive.md) would remain.
- **Cost:** the watches of a hung gateway can stall for that hour.
- **Test:** `TestDocumentedNginxTimeoutExceedsTheWaitForAShard` in `test/tools` runs nginx and a mock gateway with a twentieth of the documented timeout and of that wait. It fails with 15 s.
  In `nginx-timeout-stops-healthy-shards`, no put fails with either trigger, and 166 of 450 do with 15 s (one run each).
