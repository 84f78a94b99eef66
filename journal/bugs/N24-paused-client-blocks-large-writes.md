# N24: a paused client fails the large writes of others

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** after SIGSTOP of a client with 60 puts of 1.4 MB, another's large puts got `too many requests` for 51 s.
- **Cause:** the front end holds the memory of an admitted request, but the server ended stalled requests only when its own budget was scarce.
  Output that the kernel of a paused client accepted also counted as progress of its uploads.
- **Fix:** an upload ends after 2 s without input while a flow that holds nothing waits. The incomplete requests of one connection and shard hold about a thirty-second of the
  memory for calls, which also covers a slow client. The first request of a flow has twice that limit.
  The server's timeouts count sweeps, so that its own pause ends no call. Now 0 of 63 puts fail.
- **Cost:** a client that pauses for 2 s loses its uploads in transit, also if only its own other namespaces wait.
- **Tests:** `TestPausedUploads*` in `internal/gateway/frontend`, and `TestStalledUploadEndsOnlyIfAnotherWaits` in `internal/gateway/grpcserver`.

The tester also read that a call with a stalled response ended as `ResourceExhausted`, although its write had applied. It now ends as `Unavailable`, which
a client that has part of the response may report as `Internal` (`TestStalledResponseIsAnUnknownOutcome`).
