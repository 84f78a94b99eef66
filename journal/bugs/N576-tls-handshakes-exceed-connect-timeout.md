# N576: with TLS, nginx's short connect timeout fails calls to healthy gateways

**Found by** a model tester of the fix of N541, of which it is a regression. **State:** fixed in part.

- **How it showed:** with 3,000 clients on four busy CPUs, about 75% of the gets got status 504 with a timeout of 1 s, 0.3% with 5 s, and none with 60 s (`floor-fixes/tls-handshakes-exceed-connect-timeout.py`).
- **Cause, inferred:** nginx opens a connection for each concurrent call, and the timeout includes its TLS handshake.
- **Fix:** the manual has 5 s. The remainder depends on the machine's speed, and has no test besides the script.
- **Not undone:** nginx's defaults have N522, and also N574: its script had failures for 40 s with the default `max_fails` and `fail_timeout`.
