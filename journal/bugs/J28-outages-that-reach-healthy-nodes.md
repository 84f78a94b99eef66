# J28: all gateways can withdraw, and a restarted coordinator waits for storage nodes

**Found by** the project's earlier reviews. **State:** the first is open, and the second fixed as far as P1 allows. The tests are in `internal/simulation`.

## All gateways withdraw

- **Trigger:** the coordinators and the first shard lack a majority, and one gateway is down too.
- **Cause:** the other gateways see the same silence as in a partition whose far side works. There they must withdraw, or their clients would stall for good.
- **Effect:** no request could be served anyway. The gateways return with the majorities, but gRPC's backoff can delay their clients.
- **Why no fix exists:** the case "two with a minority of the nodes" of `TestOnlyGatewaysThatAloneCannotServeWithdraw` is that partition. The same gateways reach the same nodes, and P8 demands
  that they withdraw. A refused connection does not separate the two: a machine without power sends none, and a firewall that rejects packets does.
- **Test:** `TestGatewaysStayReadyWhileMostNodesAreDown` is the expected failure.

Two changes of `Withdrawal.isIsolated` were built. Each removes the symptom, and leaves the clients of a partition on gateways that cannot serve. Neither was kept.

| A gateway stays ready if | Most nodes are down | Partition |
|---|---|---|
| It reaches a majority of the gateways | The test passes. | "two from all others" and "two with a minority of the nodes" fail. |
| Each silent gateway refuses its connections | On nine real processes, both remaining gateways stay ready after five nodes are killed. | They withdraw behind a firewall that drops packets. Behind one that sends TCP resets they stay ready, although the third gateway serves. |

## A restarted coordinator waits

- **Trigger:** one of three coordinators and most storage nodes are down, and a second coordinator restarts. Shards with a majority then stall too.
- **Cause:** its last writes may have been witnessed only by the nodes that are down. Starting without them could accept a rolled-back disk, and safety comes first.
- **Fix:** [smaller quorums](../storage-witnesses.md). A restarted process needs two storage nodes. A restarted machine does not need those that had been silent for a minute.
- **What remains:** a machine that restarts within a minute of those failures must wait, as that file shows. Start the stopped nodes, or use `--accept-copied-disk`. That case is an expected failure.
- **Test:** `TestHealthyShardServesAfterANeededCoordinatorRestarts`
