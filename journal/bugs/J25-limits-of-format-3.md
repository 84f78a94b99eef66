# J25: three operations do not finish in format 3

**Found by** the project's earlier reviews and [simulation runs](../rare-seed-failures.md). **State:** obsolete: formats before 5 no longer run, and the tests of the open case are removed.

## A leader without the coordinators stayed (fixed)

- **How it showed:** by reading. An upgraded leader that was cut off from the coordinators kept its shard.
- **Cause:** a controller of v0.3.0 expects such a leader to transfer by itself. The leader does so only to a follower that reports a far lower latency, and
  followers of v0.3.0 report none. With upgraded followers and no request from the controller, a simulated write succeeded after 3.7 s.
- **Fix:** a follower without a report counts as having a latency of 1 s. One that reports less is preferred.
- **Cost:** if all replicas of a mixed shard lack the coordinators, an upgraded leader transfers in vain.
- **Test:** `TestLeaderWithoutCoordinatorsTransfersToAFollowerWithoutAReport` (raftgroup), which erases the reports. The case was not run with real nodes of v0.3.0.

## A suspect replica waited for nodes of v0.3.0 (fixed)

- **Cause:** it must learn what it may have acknowledged, and v0.3.0 answers no such query. [Inferring that from heartbeats](../rare-seed-failures.md#the-query-in-format-3)
  can miss a lost vote.
- **Fix:** it asks all other members for their term, with requests that v0.3.0 has. If they share one, it has the leadership transferred, and takes the next leader's term as its bound.
- **Cost:** one transfer for each shard of the copy. It needs all other members, and two other voters.
- **Test:** `TestCopiedDirectoryRejoinsPeersOfTheThirdRelease` (test/upgrade), with real nodes of v0.3.0. It was the expected failure. The simulation has no such nodes.

## `recover shard --backup` waits for the activation (open)

- **Cause:** a shard of format 3 has no entry that seals a fill, so a late write could create a deleted key again. The command therefore stops before its first write.
- **Failed attempt:** the first key of each span moved to another shard and back. v0.3.0 joins it with the rest of the span, whose routing version then refuses the fill's writes.
  That passed 100 simulated seeds, and took 1.6 s with coordinators and storage nodes of v0.3.0. It needed every gateway on this release, and another shard that serves.
- **Why it was undone:** a placement rule ([N294](N294-pin-rule-blocks-seal.md)) or a move by a controller of v0.3.0 ([N295](N295-pending-move-blocks-fill.md)) kept the seal from ending,
  after the objects had been written. Then `--empty` failed too. No check before the first write excludes that, since such a controller can start a move at any time.
- **Test:** `TestFillFinishesInFormatVersion3` (simulation) is the expected failure. `fill-beside-nodes-of-v0.3.0.py` shows it with real nodes.
