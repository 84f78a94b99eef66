# N891: an evicted response fails with `Internal`, which clientv3 does not retry

**Found by** a model tester of loads. **State:** fixed, with a remainder of D67. It came with the fix of [N25](N25-slow-readers-drop-other-responses.md), and is in no release.

- **How it showed:** 300 callers of clientv3 on 60 connections read values of 0.5 to 1 MB at full speed from a gateway of 512 MiB. In three runs, 50 to 80 reads failed with `Internal: unexpected EOF`. Now none does.
- **Cause:** an eviction also ended partly sent responses with trailers. grpc-go then reports the truncated message and ignores the status.
- **Fix:** a partly sent response to a read ends with `REFUSED_STREAM`, the only reset code that grpc-go maps to `Unavailable`.
  One to a call with side effects is not evicted, because gRPC would resend its request. Nor is one to a proxy, which may pass on another code.
- **Options not built:**
  - Evicting only unsent responses undoes the fix of D67, since a stalled reader has received its first window.
  - Padding after an arbitrary byte is no valid message, so the client reports `Internal` too.
  - Closing the connection also fails its other calls.
- **Remainder:** writers or proxies that stall together keep their partly sent responses for 2 s, as before the fix of D67. Others' responses can be dropped meanwhile, with `Unavailable`.
- **Tests:** `TestEvictionOfAPartlySentResponse`, `TestEvictionSkipsOlderHoldersWithoutEvictableResponses` and
  `TestKnownIssueWritersThatStallTogetherGetAnotherResponseDropped` in `internal/gateway/grpcserver`.
