# N860: status calls a zone safe just before a waiting drain moves a replica into it

**Found by** seed 50 of `TestClusterSurvivesEachStopThatStatusAllows` at a4af702e. **State:** fixed.

- **How it showed:** coordinators 1, 2 and 3 vote in three zones. The spares 12 and 13, in the zone of node 3, have just restarted and have a penalty.
  Node 2 is drained at 24.5 s, and the drain waits. Status allows the stop of that zone at 25.5 s. The penalty ends, and node 12 replaces node 2 from 26.6 to 26.8 s.
  The zone stops at 27.1 s with two of the three voters, and the catalog and the sequencer have no majority until it returns. No write was lost.
- **Cause:** `IsCatalogChangePending` ignores a drain with an obstacle, but a penalty or a lack of space ends by itself. The delay of [N753](N753-safe-just-before-a-growth.md) covers no drain.
  The same held for the replicas of shards.
- **Fix:** while a group has a voter on a draining node, status reports an advisory problem whose `unsafe_zones` are those of the group's spares. If the catalog can shrink instead, they include those of its voters.
- **Rejected by reasoning:** the delay of N753 would protect only a stop within 4 s, whereas this drain leaves the group dependent on the zone for good.
- **Cost:** `--wait-until-safe --zone` fails for those zones until the drain has ended or is cancelled. Stops of single nodes are allowed as before.
- **On real processes,** with a spare in zone a that had crashed three times, `--wait-until-safe --zone a` succeeded during the waiting drain before the fix, and fails with it. The penalty outlasted that run.
- **Test:** `TestWaitingDrainMakesTheZoneOfItsSpareUnsafe`, for the catalog and for a shard. Seed 50 passes at a4af702e with this fix.
