# J19: overload leaves a backlog

**Found by** the project's earlier runs. **State:** open. A queue in the worker halved the goodput ([N780](N780-refusals-cost-a-gateway-goodput.md)), and was [removed](../overload-refusal.md#the-gateways-call-queue-was-removed).
`scripts/measure_overload.py gateway` reaches 200,000 open requests, with a p99 of 15 to 28 s for requests and 35 to 51 s for watches. With 5,000 open requests, they are 0.3 s and up to 2.2 s.

- **How it shows:** `BenchmarkOverload` offers five times the peak to a cluster on one core. One new run with 512 MiB served 115% of its peak. Another
  connection recovered 0.8 s after the load, but the flooding connections needed 10 s. The earlier run without a result in 85 s did not recur, and is unexplained.
- **Cause:** the gRPC worker gets a fifth of the core. It reads 128 KiB of each socket in a turn and writes the responses in between, so one turn takes up to 3 s,
  and the quotas rarely fill. Requests wait in sockets and clients, where they can neither take turns nor be refused. With a second core for the
  gateway alone, one run refused 1.3M calls and had a backlog of 2 s.
- **Wrong guess:** that the workers stop reading because the loop is saturated. A counter showed no such stop in a whole run.
- **Test:** `TestKnownIssueOverloadLeavesCallsInTheSocket` in `internal/gateway/grpcserver` shows both mechanisms. Only the benchmark shows the duration.

## Attempts

[Reading each socket 16 times in a turn](../flow-control.md#overload) had cut the backlog to 3 to 7 s, and the goodput to about a quarter. These builds
empty a socket only after it has had a backlog for some time. They ran with 512 MiB on a busy VM, where the peak varied from 12,000 to 37,000 operations/s.
The runs of a row can differ in details of the build.

| Age of the backlog | Its calls | Backlog, s | Thousands of operations/s |
|---|---|---|---|
| Unchanged build | | 13, 14, 7 | 17, 19, 33 |
| 250 ms | Go to their quotas | 8, 9 | 29, 21 |
| 250 ms | Are all refused | 3, 2 | 17, 30 |
| 1 to 2 s | Are refused beyond 8 of a flow | 10, 6 | 19, 24 |
| 500 ms, and over 1,024 calls | The same | 6, 5, 8 | 28, 33, 25 |
| The same | Beyond 4 | 7, 10 | 23, 19 |
| The same | Beyond 1 | 8, 6 | 18, 24 |

None was kept. Only refusing every call ends the backlog, and that fails the other users of the connection, which P9 forbids too. Each call that is spared
takes the worker's time from the refusals, and merely reading 200,000 calls takes it 2 to 3 s. The variants that spare them refuse five times as many calls as now, for a gain within the noise.
