# D30: a replay that is faster than decoding grows an API server

**Found** in the documents. **State:** fixed for kshard-apiserver; open for kube-apiserver.

- **Cause:** upstream's etcd client queues events without bound. kshard-apiserver bounded each replay, but not their number.
- **Fix:** its replays are part of the budget of [E24](E24-starting-informers-exhaust-memory.md).
- **Still open for kube-apiserver without its watch cache.** Its client acknowledges what it has not decoded, so a gateway can only guess its speed, as [the pacing](../scale-watch-catch-up.md) does.
- **Tests:** `TestPrivateReadsStayWithinTheBudget`, and the expected failure `TestKnownIssueReplayOutrunsASlowDecoder` (watch).
