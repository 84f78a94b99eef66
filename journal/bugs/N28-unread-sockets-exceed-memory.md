# N28: unread sockets exceed the memory limit

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** 3,072 connections that did not read a response of 250 KB took a gateway to 591 of 256 MiB.
- **Cause:** each kept up to 256 KiB of encoded output that nothing counted. Unsent control frames and cancelled calls accumulated behind it in the same way.
- **Fix:** that output has a budget. Writes shrink to 4 KiB as it fills, so that a response stays in its queue, where it is counted. A connection whose
  control frames exceed the budget is closed. Cancelled calls are removed. The peak is now 229 MiB.
- **Cost:** more system calls while many sockets are full.
- **Tests:** `TestUnsentOutputOfAllConnectionsIsBounded` and `TestUnreadSocketRetainsNoCancelledCalls` in `internal/gateway/grpcserver`.
