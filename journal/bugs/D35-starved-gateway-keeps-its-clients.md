# D35: a gateway that is starved of CPU time keeps its clients

**Found by** two [runs on separate machines](../full-size-runs.md), which failed 1.6M and 3.8M requests. **State:** open. One fix was built and removed again.

- **The original runs** had generators with one endpoint. Their gateway did shed its clients, repeatedly, and they had nowhere to go. P8 does not cover such a client.
- **How it shows with three endpoints:** beside 15 busy loops, a gateway never withdraws, and a third of all requests take up to 13 s.
- **Cause:** a gateway counts only ticks that are over 100 ms late. A scheduler withholds the CPU in shorter slices.
- **Tests:** `TestKnownIssueGatewayWithShortPausesKeepsItsClients` is the expected failure, and `scripts/check_cpu_shortage.py starved-gateway` shows it on real processes.
  Any fix must still pass `TestGatewaysWithUnequalShortPausesAllKeepTheirClients` and `starved-gateways`.

## The attempt

In a35e3143 and fea9cf5d, a gateway withdrew at a mean lateness of 25 ms that its own CPU time did not explain, and stayed out until a probe got more CPU time. That [passed the script](../cpu-shortage.md#gateways) at first.
Beside the early refusal of overloads it no longer did: the gateway stayed, and 263,000 requests failed. A threshold of 15 ms passed one run, but failed the control with unequal pauses.

A [model tester](../testers/cpu-shortage-connections-and-stalls.md) then found three regressions, none of which failed a request on 91f6ae7a:
[N880](N880-read-burst-withdraws-gateways.md), [N881](N881-gateways-withdraw-onto-previous-release.md) and [N882](N882-gateways-withdraw-onto-a-restarted-one.md).
They follow from plain use and were worse than the bug, so the detector is gone, and they with it.
**The mistake:** an idle gateway is never late, which says nothing about its capacity, and nothing bounded how many gateways withdraw.
A next attempt needs both: a measure of the others' spare capacity, and a withdrawal of one gateway at a time. A client that balances by its open calls would need neither.
