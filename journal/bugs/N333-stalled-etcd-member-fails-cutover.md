# N333: one etcd follower with a stalled disk failed the cut-over

**Found by** [a model tester of the operator's tools](../testers/operator-tools.md). **State:** fixed.

- **How it showed:** the import stopped following without a message, and exited 1 after 182 s of the cut-over.
  If another follower stalled, the cut-over of 11 keys was unfinished after 8 minutes.
- **Cause:** such a member answers pings and knows a leader, so gRPC kept the watch there, and sent it every third read.
- **Fix:** an endpoint whose probes have failed for 5 s gets no new calls, unless all fail. After such an exclusion, a watch that is silent and
  behind etcd for 3 s is opened again. That interval doubles until a response arrives, so that a large one can pass a slow link.
- **Rejected:** opening the watch again with all endpoints, since the round robin can return to the same member each time.
- **Cost:** a replaced watch makes the import compare all values again, as each interruption does.
- **Tests:** `TestStalledWatchMovesToAWorkingMember` and `TestCallsAvoidFailingEndpoints`, which each fail without their part of the fix.
  `stalled-etcd-member-fails-cutover.py` passed once each with 11 keys, with 311 keys and as the control. Each cut-over took 74 s.
