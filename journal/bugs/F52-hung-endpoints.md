# F52: admin commands failed if the first two endpoints hung

- **Found by:** a model tester of operations.
- **How it showed:** `status` and `move` exited 1 after 15 s, although the third gateway was healthy.
- **Cause:** Each call made a new client, which tried the endpoints in order for 10 s each.
- **Fix:** A command has one `admin.Client`. It probes all endpoints at once, for their cluster ID and for a path to the controller, and keeps the first that works until a call fails. The probes are calls that every release answers.
- **Cost:** Two round trips per command, and 1 s at each selection while an endpoint is silent.
- **Test:** `TestSilentEndpointsGetOnlyOneProbe` (base/admin).
