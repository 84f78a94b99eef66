# E40: a recovered gateway refused its clients for 30 s

**Found by** a model tester. **State:** fixed.

- **How it showed:** after a second cut of 5 s, a put waited 31.4 s. It now waits 6.8 s.
- **Cause:** the penalty for repeated withdrawals, and that for a crash loop, applied while any other gateway was healthy. A client need not list that one.
- **Fix:** the penalty holds a gateway only until 5 s after its last half stall, and a crash loop delays its start by 5 s. A gateway whose links stay marginal still stays out for up to 30 s, which lets the cluster settle.
- **Cost:** a gateway that fails again after more than 5 s has clients in between.
- **Tests:** `TestGatewayReturnsInTimeAfterEachCut` and `TestGatewayInACrashLoopGetsNoClientsWhileAnotherIsHealthy` (simulation).
