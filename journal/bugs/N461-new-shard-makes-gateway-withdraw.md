# N461: a healthy gateway shed its clients after `shard add`

- **Found by:** `TestEventsAndLeasesMoveToANewShardUnnoticed`, in one of five runs on a loaded machine.
- **How it showed:** 0.45 s after `shard add`, a gateway counted the new shard as unreachable, which should take 3 s. It withdrew for 1.3 s, and 118 watch streams had to resume. No answer was wrong.
- **Cause:** The gateway's connections to the spare nodes had closed while the cluster formed, 7 s earlier. A disconnect starts a path's `Silence`, and nothing pings a node without a replica, so it kept growing.
  When the nodes got replicas, those 7 s counted as their latency, and also delayed the first ping by an eighth of that.
- **Fix:** The prober limits `Silence` to one tick when it starts to probe a peer. The withdrawal updates the prober's links before it computes a score.
- **Cost:** If a new replica's node is in fact unreachable, other nodes measure that from the replica's creation. A gateway then withdraws after the usual 3 s.
- **Test:** `TestGatewayWithdrawsOnlyIfANewShardIsUnreachable` (health) fails without the fix. The test that found it passed 16 of 16 runs on a loaded machine.
