# E43: a read-ahead page of over 4 GiB gave a malformed response

**Found by** a model tester. **State:** fixed.

- **Cause:** the gateway announced the size that the replica had measured without checking it, and the gRPC server checked only the first part of a message before it wrote the 32-bit length.
- **Fix:** a size above the limit is not announced, so the usual measurement gives the usual error. The server checks the whole length of each message.
- **Cost:** none.
- **Tests:** `TestPageAboveTheResponseLimitIsNotAnnounced` (gateway), `TestMessageWhoseLengthOverflowsItsPrefixFailsTheCall` (grpcserver).
