# N541: with `max_fails=0`, half of all calls through nginx waited for a lost gateway

- **Found by:** a model tester of the link fixes. It was a regression of the first fix of N522.
- **How it showed:** 70 s after one of two gateways' machines was lost, 50 of 100 puts exceeded 15 s.
- **Cause:** nginx never avoided that gateway, and waited a minute for each connection.
- **Fix:** the documented settings are `fail_timeout=1s` and `grpc_connect_timeout 2s` instead. In a copy of the script with those, all 100 puts succeeded within 2.1 s.
- **Cost:** some calls wait 2 s while a gateway's machine is lost.
- **Test:** `TestDocumentedNginxConnectTimeoutIsBelowTheStallBound` (tools) checks only the documented value. `nginx-keeps-using-lost-gateway.py` still has the former settings.
