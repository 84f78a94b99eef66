# F38: gateways that are cut off from different shards stall

**Found by** a model tester of histories. **State:** fixed.

- **How it showed:** two racks lost their link, and both still reached the coordinators. Half of the puts and watches stalled until the repair.
- **Cause:** each gateway lacked as many shards as the other, so none withdrew. Only a node's Raft peers were tried as relays, and they were behind
  the same cut. Feeds took no relay at all.
- **Fix:** a gateway that lacks a shard's majority for 1.5 s also tries the coordinators. It and the shard's leader each have direct links to a
  majority of them, so one reaches both. A subscription takes the gateway's current path, and its updates return the same way. The choice of a replica
  uses the latency of that path. No message changed, but a replica of v0.4.0 still sends its updates directly.
- **Rejected:** ending a watch stream with `Unavailable` if another gateway reaches its shard. One stream can have watches of both racks.
- **Cost:** a coordinator carries the relayed traffic. Withdrawal still compares direct links, so that lasts only if no gateway is better.
  A relayed point read first waits for a direct replica read, and then asks the leader.
- **Test:** `TestGatewaysThatAreCutOffFromDifferentShardsServeAllKeys` in `internal/simulation`. All 16 cases fail without the fix.
