# N541: with `max_fails=0`, half of all calls through nginx waited for a lost gateway

- **Found by:** a model tester of the link fixes. It was a regression of the first fix of N522.
- **How it showed:** 70 s after one of two gateways' machines was lost, 50 of 100 puts exceeded 15 s.
- **Cause:** nginx never avoided that gateway, and waited a minute for each connection.
- **Fix:** the documented settings also have `grpc_connect_timeout 5s`. With it, all 100 puts succeeded. 1 s caused [N576](N576-tls-handshakes-exceed-connect-timeout.md). `fail_timeout=1s` instead of `max_fails=0` caused [N574](N574-watches-keep-nginx-refusing.md).
- **Cost:** a lost machine's share of the calls waits 5 s.
- **Test:** `TestDocumentedNginxConnectTimeoutIsBelowTheStallBound` (tools) checks only the documented value. Script: `nginx-keeps-using-lost-gateway.py`, with the setting in `PROXY_SETTING`.
