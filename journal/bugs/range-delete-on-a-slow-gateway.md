# D44: a range delete on a cut-off gateway delays its keys

**Found by** the simulation, in 1 of 300 seeds with `--fault 'lasting link faults'` (seed 23 at 098776a8). **State:** fixed.

A gateway outside the healthy part of the cluster began a delete of `/registry/`. Every gateway then suspended its requests for those keys.
The deleting gateway's steps took seconds each, and the controller had not finished or aborted the deletion 10 s later. No answer was wrong.

Seed 18 of the same run was an error of the test. Its tuning allowed a gateway one value in flight for each shard, and a round trip took 390 ms,
so a write waited behind the others for 17 s. With a slow core, the gateways now get the default backlog; that write then ends after 9 s.

- **Cause:** the controller waited 5 s plus 16 of the deleting gateway's round trips for its decision. The slowest participant thus set the time for which all others held the range.
- **Fix:** the controller measures the round trip to the range's shards itself. Links that are slow only for the gateway add at most 2 s to the 5 s. If the gateway's
  three round trips cannot fit, the controller aborts at once. The wait for a stalled shard also follows the controller's round trip.
- **Result:** on real processes, a gateway 0.5 s from all nodes was paused during its deletion. A put through another gateway waited 13.0 s before and 7.0 s after (one run each). Without
  the pause it waited 2.0 s in both. At 1.2 s the gateway had withdrawn, and took no call.
- **Cost:** a distant gateway in an otherwise fast cluster [can miss the limit](N1020-distant-gateway-fails-range-deletes.md). Above a round trip of 2.3 s, the controller aborts at once. The call fails with no key deleted.
- **Not built:** the controller could fence and commit by itself. A call whose start has an unknown outcome could then no longer say that it has deleted nothing, and the result would need a new record.
- **Test:** `TestRangeDeletionOfADistantGatewayDelaysOthersOnlyBriefly` fails without the fix.
