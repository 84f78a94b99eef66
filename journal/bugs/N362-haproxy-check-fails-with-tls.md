# N362 and N363: the documented health check of HAProxy marks working gateways as down

**Found by** [a model tester of the response fixes](../testers/response-fixes.md). **State:** the documents are corrected. No release had them.

- **How it showed:** with TLS, HAProxy had no server, and each call got status 503 (N362). An interrupted restore could not be repeated through it (N363).
- **Cause:** a check with `port` uses no TLS by default. `/readyz` fails by design while a restore is unfinished.
- **Fix:** the settings include `check-ssl`, and commands use the gateways' own addresses.
- **Test:** `haproxy-check-fails-with-tls` under `test/reproductions/response-fixes` uses the documented settings. The control of `haproxy-check-blocks-restore` is the documented procedure. CI has no test of these settings.
