# N526: behind a gRPC proxy, lists for a dead shard stalled the calls for a healthy one

- **Found by:** a model tester of API servers.
- **How it showed:** beside 150 waiting lists on the same connection, puts for a healthy shard waited 8 s or timed out.
- **Cause:** the lists took all streams that the proxy allows by default. [N525](N525-former-leader-hides-outage.md) probably prolonged that.
- **Fix, cost and test:** those of [N521](N521-proxy-stream-limit.md). With the setting, none of 467 puts behind HAProxy failed.
  Script: `apiserver-clients/dead-shard-exhausts-proxy-streams`, with the setting in `PROXY_SETTING`.
