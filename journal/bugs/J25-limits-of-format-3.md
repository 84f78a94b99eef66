# J25: three operations do not finish in format 3

**Found by** the project's earlier reviews and [simulation runs](../rare-seed-failures.md). **State:** one case is fixed, and two are open.

## A leader without the coordinators stayed (fixed)

- **How it showed:** by reading. An upgraded leader that was cut off from the coordinators kept its shard.
- **Cause:** a controller of v0.3.0 expects such a leader to transfer by itself. The leader does so only to a follower that reports a far lower latency, and
  followers of v0.3.0 report none. With upgraded followers and no request from the controller, a simulated write succeeded after 3.7 s.
- **Fix:** a follower without a report counts as having a latency of 1 s. One that reports less is preferred.
- **Cost:** if all replicas of a mixed shard lack the coordinators, an upgraded leader transfers in vain.
- **Test:** `TestLeaderWithoutCoordinatorsTransfersToAFollowerWithoutAReport` (raftgroup), which erases the reports. The case was not run with real nodes of v0.3.0.

## A suspect replica waits for nodes of v0.3.0 (open)

- **Cause:** it must learn what it may have acknowledged, and v0.3.0 answers no such query. [Inferring that from heartbeats](../rare-seed-failures.md#the-query-in-format-3)
  can miss a lost vote. The wait ends when its peers are upgraded.
- **Test:** `TestCopiedDirectoryWaitsForUpgradedPeers` (test/upgrade) marks the wait as an expected failure.

## `recover shard --backup` waits for the activation (open)

- **Cause:** a shard of format 3 cannot seal a fill, so a late write could create a deleted key again. The gateway refuses the fill instead.
- **Not built:** v0.3.0 refuses a late write only for its term, or for a routing version that a move has raised. A seal could thus be a move of the whole shard and back, which needs the space of a copy,
  or an election, which a single replica cannot hold. Accepting the operator's word that all gateways were restarted would replace a check of the state machine.
- **Test:** `TestFillFinishesInFormatVersion3` (simulation) is the expected failure.
