# N271: repeated pauses of a shard counted as stalls of the busy gateways

**Found by** [a model tester of the gateway's limits](../testers/gateway-limits.md), as a lead. **State:** fixed.

- **How it showed:** pauses of 1.5 s of a shard's nodes withdrew both busy gateways, with `score=0`.
- **Cause:** an idle gateway trusts a measurement of a storage node for 2 s, so it answered "healthy" during each pause. The busy ones took the stall for their own.
- **Fix:** a short stall counts only if it includes the sequencer, which a queried gateway reads continuously. A stall of shards alone counts once it causes a withdrawal.
- **Cost:** a gateway whose links to storage nodes alone stall repeatedly, for under 3 s each, keeps its clients.
- **Rejected:** a proof of freshness in the answer. It needs a new format, and pings of all storage nodes three times a second.
- **Test:** `TestRepeatedPausesOfAShardCauseNoWithdrawal` fails without the fix.
