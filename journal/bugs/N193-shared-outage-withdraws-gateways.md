# N193: an outage that all gateways share makes the busy ones withdraw

**Found by** [a model tester of the gateway's limits](../testers/gateway-limits.md), whose report names the script. **State:** open.

- **How it shows:** with some shards down, each pause of another storage node withdrew both busy gateways. v0.4.0 does that too.
- **Cause:** dead shards keep `slowAge` above its threshold, so an idle gateway's older, lower score counts at once.
- **Fix:** none tried yet.
- **Test:** only the script.
