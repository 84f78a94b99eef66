# A test cannot listen on the port that it has just reserved

**Found by** one run of `make e2e-migration` at 50f340d. **State:** fixed.

- **How it showed:** `TestCommandsSurviveEndpointFaults` failed with `address already in use`.
- **Cause:** `ReservePorts` probes a port with a listener. A child that a parallel test forks at that moment keeps the socket until its exec.
- **Fix:** the probe holds `syscall.ForkLock`.
- **Wrong first:** the lock alone. Go forks once without it, to detect pidfd support, so the test still failed in 14 of 37 new processes. The probe now triggers that fork first, and none of 44 failed.
- **Test:** `TestProbedPortIsFreeBesideForks` failed 10 of 10 runs without the fix, and none of 30 with it.
