# N362: the documented health check of HAProxy marks gateways with TLS as down

**Found by** [a model tester of the response fixes](../testers/response-fixes.md). **State:** the documents are corrected. No release had them.

- **How it showed:** with TLS, HAProxy had no server, and each call got status 503.
- **Cause:** a check with `port` uses no TLS by default.
- **Fix:** the settings include `check-ssl`.
- **Cost:** none.
- **Test:** `TestDocumentedHAProxyCheckPassesWithTLS` in `test/tools` takes the settings from the document. It and `haproxy-check-fails-with-tls` pass, but neither does with `no-check-ssl`.
