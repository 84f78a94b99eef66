# N881: busy gateways withdraw onto one of v0.6.0

**Found by** [a model tester](../testers/cpu-shortage-connections-and-stalls.md), in a35e3143, an attempt to fix [D35](D35-starved-gateway-keeps-its-clients.md). No release has it. **State:** fixed.

- **How it showed:** of three equal gateways at their CPU quota, one ran v0.6.0. Both others withdrew onto it, and 76,000 to 79,000 requests failed. None failed in the control.
- **Cause:** v0.6.0 reports no starvation, so it seemed healthier.
- **Fix:** f6accdba removed that detector of starvation.
- **Test:** none of its own, since the code is gone. `TestGatewaysWithUnequalShortPausesAllKeepTheirClients` and `scripts/check_cpu_shortage.py starved-gateways` check that busy gateways keep their clients.
