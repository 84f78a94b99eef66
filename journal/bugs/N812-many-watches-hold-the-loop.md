# N812: a gateway with 99,000 watches holds its loop for 100 ms four times a second

**Found by** a model developer, in a search for the kind of [E35](E35-deep-hint-blocks-the-gateway.md). **State:** fixed, except for the last two rows.

The figure is the longest answer of the gateway's `/livez` in ms, with 99,000 watches of distinct keys or ranges in one stream. Four nodes and the client shared three cores.

| | Before | After |
|---|---|---|
| Idle | 98 to 104 | 13 to 15 |
| One progress request | 87 to 94 | 13 to 26 |
| The stream closes | 186 to 222 | 20 to 34 |
| All watches are created within 1.5 s | 89 to 99 | 63 to 152 |
| One event, if all watch the same key | 47 | 56 |

- **Cause:** maintenance made about ten passes over all topics. A merge and a stream's close also did all their work in one step.
- **Fix:** maintenance skips idle topics. A step merges or closes at most 4,096 topics, and ends as many watchers.
- **Cost:** the topics of a closed stream are released at 16,000 a second, plus the rate at which others open.
- **Tests:** `TestMaintenanceSkipsIdleTopicsAndClosesThemInSteps` in `internal/gateway/watch`. `CheckWakeups` verifies in each simulation that a skipped topic is idle.
- **Open:** maintenance still visits all new and busy topics at once, and an event all its watchers. A live watcher advances with its topic, so to postpone one costs about as much as to serve it.
  No fix of those was built. `TestKnownIssueEventReachesAllItsWatchersInOneStep` is the expected failure.
