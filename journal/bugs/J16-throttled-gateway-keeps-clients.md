# J16: a gateway that rarely runs keeps its clients

**Found by** the project's promise check, whose limit of 45 s let it pass (T1). **State:** fixed for a gateway that runs at all. One that is paused entirely (D43) cannot act, so its clients depend on their keepalive.

- **How it showed:** the watches of a gateway that ran for 30 of every 630 ms lagged by 13 to 40 s.
- **Cause:** a gateway judged itself only by its table of peers. That advances only while the process runs, so its own pauses were invisible.
- **Fix:** the gateway sums the lateness of its ticks. Repeated pauses count like a slow sequencer, so it withdraws if another gateway is better.
  A gateway admits pauses at a lower threshold than that at which it acts on them, so equally throttled ones keep their clients.
  Queries are now timed by the clock: every third tick was too rare for a throttled process.
- **Rejected:** withdrawing whenever the controller calls the node's CPU slow. A merely busy gateway would pass its load to the next one, and that to the next.
- **Cost:** a gateway whose event loop is over 100 ms late at every tick for another reason, such as swapping or overload, withdraws too.
- **Shorter pauses** are not covered. That is [D35](D35-starved-gateway-keeps-its-clients.md).
- **Tests:** `TestThrottledGatewayWithdrawsOnce` fails without the fix. `TestSinglePausesAndEqualThrottlingCauseNoWithdrawal` is its control. Both are in `internal/simulation`.
