# N880: a burst of reads makes all gateways of a client withdraw

**Found by** [a model tester](../testers/cpu-shortage-connections-and-stalls.md), in a35e3143, an attempt to fix [D35](D35-starved-gateway-keeps-its-clients.md). No release has it. **State:** fixed.

- **How it showed:** under a quota of 0.25 CPUs, all gateways of a client withdrew during a burst of reads. One stayed out for 294 s afterward, while idle. The control answered after 0.3 s.
- **Cause:** the use of its own quota counted as starvation, and the probe for its return required twice that quota.
- **Fix:** f6accdba removed that detector of starvation.
- **Test:** none of its own, since the code is gone. `TestGatewaysWithUnequalShortPausesAllKeepTheirClients` and `scripts/check_cpu_shortage.py starved-gateways` check that busy gateways keep their clients.
