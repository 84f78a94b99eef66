# N575: nginx sends calls over its idle connections to a lost gateway

**Found by** a model tester of the fix of N541. **State:** open.

- **How it showed:** for 60 s after a gateway's machine was lost, every second put exceeded 11 s (`floor-fixes/nginx-reuses-connections-of-lost-gateway.py`).
- **Cause, inferred:** nginx does not detect a silent peer on an open connection, as in N364. kshard cannot act from a lost machine.
- **Test:** `TestNginxEndsAWatchOnAHungServer` (tools) is the expected failure of that cause. This trigger has no test of its own.
