# N94: concurrent large puts deadlock on a new connection of HAProxy

**Found by** a model tester of the fixes for connections. **State:** fixed. v0.4.0 has it with 80 puts, and [N24](N24-paused-client-blocks-large-writes.md) made it worse.

- **How it showed:** 13 to 16 of 20 puts of 800 KB failed if they were the first calls on HAProxy's connection.
- **Cause:** the server recognized a proxy by its large window, which HAProxy sends only after the first response. Until then a request that awaited admission
  blocked the admitted ones inside HAProxy.
- **Fix:** a positive `SETTINGS_MAX_CONCURRENT_STREAMS` also identifies a proxy. clientv3 does not send it.
- **Cost:** any other client with that setting sends large requests before their admission, and is refused instead of delayed when they exceed its memory.
- **Test:** `TestProxyIsRecognizedBeforeTheFirstResponse` in `internal/gateway/grpcserver`.
