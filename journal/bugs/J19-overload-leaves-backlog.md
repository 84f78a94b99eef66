# J19: overload leaves a backlog

**Found by** the project's earlier runs. **State:** open.

- **How it shows:** `BenchmarkOverload` offers five times the peak to a cluster on one core. One new run with 512 MiB served 115% of its peak. Another
  connection recovered 0.8 s after the load, but the flooding connections needed 10 s. The earlier run without a result in 85 s did not recur, and is unexplained.
- **Cause:** a saturated gateway stops reading. Requests then wait in sockets and clients, where they can neither take turns nor be refused.
- **Tried:** nothing new. [Emptying the sockets by refusing](../flow-control.md#overload) had cut the backlog to 3 to 7 s, and the goodput to about a quarter.
- **Test:** `TestKnownIssueOverloadLeavesCallsInTheSocket` in `internal/gateway/grpcserver` shows the cause. Only the benchmark shows the duration.
