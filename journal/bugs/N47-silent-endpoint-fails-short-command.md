# N47: a silent endpoint failed a command with a short timeout

**Found by** a model tester of the fixes to import, backup and undo.

**Symptom.** With the last of three endpoints paused, `status --command-timeout 1s` failed. v0.4.0 passed.

**Cause.** Since the fix of F52, the selection of a gateway waited 1 s for the other endpoints, whatever the deadline.

**Fix.** It waits for at most a third of the remaining time.

**Cost.** With a short timeout, a slow endpoint of another cluster is more likely to go unreported. It still gets no call.

**Test.** `TestSilentEndpointLeavesTimeForCallWithShortTimeout`.
