# N363: behind HAProxy, an interrupted restore cannot be repeated

**Found by** [a model tester of the response fixes](../testers/response-fixes.md). **State:** the procedure is corrected. No release prescribed the health check.

- **How it showed:** the repetition failed with status 503.
- **Cause:** `/readyz` fails by design while a restore is unfinished, so HAProxy has no server.
- **Fix:** the documents give commands the gateways' own addresses.
- **Cost:** the operator's machine must reach a gateway. `haproxy-check-blocks-restore` still fails through the proxy. Its control is the documented procedure, and passes.
- **Test:** `TestDocumentedRestoreSucceedsWhileHAProxyHasNoServer` in `test/tools` requires that instruction, follows it after an interrupted import, and requires that HAProxy serves again.
