# N547: each point read takes 1 s while a gateway reaches a shard only through relays

**Found by** [a model tester](../testers/link-fixes.md) of the fixes of N511 to N513. **State:** open.

- **How it showed:** the links between a gateway and all replicas were cut. Reads then took 1.0 s each, and puts below 50 ms on average (`link-fixes/relayed-reads-take-a-second.py`). In v0.4.0, the read fails.
- **Cause:** `pointread` asks the replicas only directly. It waits for the hedge (200 ms) and the fallback (800 ms) before it uses the leader's relayed path.
- **No fix was built,** for lack of time to test one on real processes. It would send such reads to the leader at once.
  That changes the path selection of all point reads. A link also stays relayed for up to 30 minutes, so reads could load the leader and the relay long after the repair.
- **Test:** `TestKnownIssuePointReadsThroughRelaysTakeASecond` (gateway) is expected to fail. Its control, which cuts only the leader's link, passes, and a scratch patch that reads from a relayed leader at once removed the symptom.
