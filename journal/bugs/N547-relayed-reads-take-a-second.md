# N547: each point read takes 1 s while a gateway reaches a shard only through relays

**Found by** [a model tester](../testers/link-fixes.md) of the fixes of N511 to N513. **State:** fixed (D61).

- **How it showed:** the links between a gateway and all replicas were cut. Reads then took 1.0 s each, and puts below 50 ms on average (`link-fixes/relayed-reads-take-a-second.py`). In v0.4.0, the read fails.
- **Cause:** `pointread` asks the replicas only directly. It waits for the hedge (200 ms) and the fallback (800 ms) before it uses the leader's relayed path.
- **Fix:** a replica read takes the route of the table of peers, and its reply returns the same way. A relayed replica already ranks below every direct one, so no other read changes its path.
  A replica of v0.6.0 still answers directly, and such a read takes 1 s as before.
- **Cost:** while all of a shard's replicas stay relayed, which can outlast the repair, the relay carries their reads as well as their writes.
- **Test:** `TestPointReadsTakeTheRelayedPath` (gateway)
