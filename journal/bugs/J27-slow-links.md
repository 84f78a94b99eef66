# J27: stalls on slow and cut links

**Found by** the project's earlier reviews and runs. **State:** two parts fixed, one within its bound, two not reproduced.

| Part | Result | Test |
|---|---|---|
| Sequencer requests took no relay, so all requests stalled if every gateway reached only one coordinator | Fixed. A node whose direct links reach no majority uses its relays, and a member answers over the path of the request. A member of v0.4.0 does not. | `TestGatewaysThatReachOneCoordinatorGetRevisions` |
| A page waited for the bulk window without a deadline | Fixed. It ends with `Unavailable` at the request's timeout of 20 s. | `TestScanThatWaitsForTheBulkWindowEndsAtTheRequestTimeout` |
| 2,810 reads timed out in bursts | That was the test client's timeout of 3 s. In simulation, 6,000 reads take 3.2 s at a round trip of 150 ms, and 10.2 s at 500 ms. None fails, and both are within the bound. | `TestBurstOfReadsOverASlowLinkEndsWithinTheRecoveryTimeout` |
| A watch lagged by over 20 s behind links of 1.2 s | Not reproduced. The bound for such links is 34 s, and the promise check enforces it. Whether the lag keeps growing is still unknown. | None |
| Write replies waited behind a feed | Unchanged: only a unit test shows the effect of 0883eae. | None on real processes |

The first two tests fail without their fixes. Relaying the sequencer for every cut link was rejected: a healed link stays relayed for up to 30 minutes,
and one coordinator's failure would then silence two.
