# T7: unit tests of liveness and memory were relaxed

**Found by** a review of the tests that had been relaxed.

| Commit | Relaxation | Result |
|---|---|---|
| 604101d | `TestGatewayBelowTheLimitForSlownessNeverWithdraws` was deleted | Restored unchanged. It passes. |
| 22704bb | A leader with slow links transfers after 2 s, not at once | The former test was wrong. Without the delay, an outage of 1 s that affects all replicas moves leaders. The new `TestLeadersStayWhileAllStorageNodesLackTheCoordinators` fails then. |
| 66069d9 | `TestClientWithASlowLinkSendsFewProbes` counts over 30 s, not 10 | The former bound is back. 1,023 probes and pings accompanied the first 2,000 reads, where it allows 666: the first ping of each idle link looked like silence, and prolonged the survey. It now does so only after 750 ms, which leaves 658. Exempting only links that had never been measured changed nothing. |
| 66069d9 | `TestRepeatedFaultDoesLessHarmEachTime` compares sums, not maxima | Restored. It checks both. |
| 5a351f4 | Bounds on the memory of watches | The former bounds applied to pools that no longer exist apart. A backlog could hold 32 MiB in each of two, and now holds 32 MiB in all. A replay had half of the buffer for history alone, and now has five eighths for everything. |
