# D35: a gateway that is starved of CPU time keeps its clients

**Found by** two [runs on separate machines](../full-size-runs.md), which failed 1.6M and 3.8M requests. **State:** open. The fix below passed its script, which fails again on a later build.

- **The original runs** had generators with one endpoint. Their gateway did shed its clients, repeatedly, and they had nowhere to go. P8 does not cover such a client.
- **How it showed with three endpoints:** beside 15 busy loops, a gateway never withdrew, and a third of all requests took up to 13 s.
- **Cause:** a gateway counted only ticks that were over 100 ms late. A scheduler withholds the CPU in shorter slices.
- **Fix:** it withdraws at a mean lateness of 25 ms that its own CPU time does not explain, and stays out until a probe gets more CPU time.
  [cpu-shortage.md](../cpu-shortage.md) has the options and the measurements.
- **N880, a regression of that fix:** a model tester found that a gateway which used up its own quota of 0.25 CPUs withdrew, and stayed out for five minutes, because no probe could get more.
  Both thresholds are now shares of the control group's quota. `TestProcessThatIsLateThroughItsOwnWorkIsNotStarved` has that case. A small quota therefore counts as overload, not as starvation.
- **What remains:** beside the early refusal of overloads, the same gateway does not withdraw, and 263,000 requests fail. Its loop probably has shorter batches now, and stays below 25 ms.
  A threshold of 15 ms passed one run, beside a build on its CPUs, but failed `TestGatewaysWithUnequalShortPausesAllKeepTheirClients`. With an average twice as long it passed that test, and failed the script.
  Lateness is thus too weak a signal. The next attempt should start the probe when the gateway refuses calls while it uses little CPU time. Unequal starvation of all gateways can still move clients.
- **Cost:** the withdrawal fails the gateway's open writes. A client that lists only this gateway is refused for as long as it is starved, where it was served slowly.
- **Tests:** `TestThrottledGatewayWithdrawsOnce` and its control `TestGatewaysWithUnequalShortPausesAllKeepTheirClients` (simulation), `starvation_test.go` (health),
  and `scripts/check_cpu_shortage.py starved-gateway` and `starved-gateways`.
