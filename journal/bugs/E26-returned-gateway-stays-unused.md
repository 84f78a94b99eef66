# E26: API servers do not use a returned gateway when status is safe

**Found by** a model tester, on 495467d5. **State:** fixed from format 7, except after a change of the catalog's leader.

- **How it showed:** one gateway returned after 130 s, status was safe, and the other stopped. Requests stalled for 58 s, and kube-controller-manager exited.
- **Cause:** gRPC's backoff grows to 120 s in upstream's clients, which take no options. Status ignored clients.
- **Fix:** kshard-apiserver's dialer waits until its probes reach the gateway, so an outage is one failed attempt. For kube-apiserver, gateways report their number of connections.
  After an outage of over 5 s, `--wait-until-safe` waits until that number is back, or for 72% of the outage plus 2 s, at most 144 s.
- **Rejected:** a wait by time alone, which would delay each restart although all clients are back.
- **Cost:** a field of the heartbeat in format 7. Before that format is active, status does not wait. Behind a load balancer, connections do not return, so it waits for the whole time.
- **Limit:** a new leader of the catalog counts an outage from the start of its term, and forgets a return that preceded it. `TestKnownIssueNewLeaderForgetsTheReturnOfAGateway` is the expected failure.
- **Tests:** `TestDialOutlastsAnOutageOfItsGateway`, `TestClientsAreExpectedForTheirBackoffAfterAnOutage`, `TestReturnedGatewayIsAProblemUntilItsClientsAreBack`.
