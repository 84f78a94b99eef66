# N574: with `fail_timeout=1s`, reconnecting watches kept nginx refusing all calls

**Found by** a model tester of the first fix of N541, of which it was a regression. **State:** fixed.

- **How it showed:** after both gateways had restarted beside 150 watching clients, puts got status 502 for over 46 s (`floor-fixes/watches-keep-nginx-refusing.py`).
- **Cause, inferred:** nginx gives a failed server one call in each `fail_timeout`, and clears the failure only when that call ends. A watch does not end.
- **Fix, cost and test:** the manual has `max_fails=0` again; see [N522](N522-nginx-avoids-restarted-gateways.md) and [N541](N541-nginx-keeps-using-lost-gateway.md).
