# A fault test could select a call that its command never makes

**Found by** a model's review of `test/migration` for races. No run has shown it. **State:** fixed. The product was not at fault.

- **Cause:** `TestCommandsSurviveEndpointFaults` counts a command's calls in one run, and injects faults at the middle call of later runs. An admin command makes one call.
  After one retry, as in a catalog election, the test would select the second call, and fail because no later run reaches it.
- **Fix:** consecutive identical admin requests count once. Each call has a random token, so they are retries.
