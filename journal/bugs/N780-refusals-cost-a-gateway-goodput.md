# N780: refusals cost an overloaded gateway its goodput

**Found by** `scripts/measure_overload.py gateway`, after an attempt to fix [J19](J19-overload-leaves-backlog.md). No release has it. **State:** fixed.

- **How it showed:** a gateway on one CPU completed 65% of its capacity at twice that load, and 52 to 55% at four times. With 5,000 open requests, its watches fell 8 s behind, and a starved gateway refused thousands of requests.
- **Cause:** the worker read every call to queue or refuse it. A refusal costs up to a tenth of an answer, and lists were not refused. The delay of the watches was not traced.
- **Fix:** [the call queue is removed](../overload-refusal.md#the-gateways-call-queue-was-removed), so J19 is open again. The gateway completes 102 to 115% at four times its capacity.
- **Test:** only the script shows the goodput, because it depends on CPU time. `TestKnownIssueOverloadLeavesCallsInTheSocket` fails if a turn empties a socket again.
