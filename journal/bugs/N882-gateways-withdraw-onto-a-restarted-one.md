# N882: busy gateways withdraw onto one that has just restarted

**Found by** [a model tester](../testers/cpu-shortage-connections-and-stalls.md), in a35e3143, an attempt to fix [D35](D35-starved-gateway-keeps-its-clients.md). No release has it. **State:** fixed.

- **How it showed:** one of three equal gateways restarted while the others were short of CPU time. Both withdrew onto it, and 36,000 to 50,000 requests failed in four runs. None failed in the control.
- **Cause:** an idle gateway is never late, and nothing bounded how many gateways withdraw.
- **Fix:** f6accdba removed that detector of starvation.
- **Test:** none of its own, since the code is gone. `TestGatewaysWithUnequalShortPausesAllKeepTheirClients` and `scripts/check_cpu_shortage.py starved-gateways` check that busy gateways keep their clients.
