# N521: behind a gRPC proxy, 150 watch-lists stopped all other requests for their type

- **Found by:** a model tester of API servers.
- **How it showed:** while 150 clients read watch-lists, nearly all gets and creates of that type timed out.
- **Cause:** nginx and HAProxy allow 128 and 100 streams per connection, and an API server has one connection for a type. The documented settings omitted that limit.
- **Fix:** they now raise it. kshard cannot, because the calls wait at the client. With the setting, the script had no failure behind either proxy.
- **Cost:** operators must add the setting.
- **Test:** `TestDocumentedStreamLimitsAdmitACallBesideManyOpenOnes` (tools). Script: `apiserver-clients/watch-lists-exhaust-proxy-streams`, with the setting in `PROXY_SETTING`.
