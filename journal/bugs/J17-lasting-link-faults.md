# J17: a stalled move and a late withdrawal under lasting link faults

**Found by** the project's simulation. Both seeds were replayed on bf30579. **State:** the stall is fixed, and the late withdrawal is open.

## A committed move stalls writes (seed 8001327)

- **Cause:** the catalog's leader reached no storage node, and its followers were 0.9 and 1.2 s away. That was not slow enough for the group to replace it.
  The controller would have, but it gave each follower 750 ms to report its progress, whatever its distance. All followers thus counted as lagging, and none as a successor.
- **Fix:** for the catalog, that timeout includes the follower's round trip, up to 1.5 s. Repairs and status use the same observation.
- **Wrong first:** 100 random patterns with a leader that hears no storage node all passed. The cause needs the distances of the seed.
  The first fix covered data shards too. With 1.2 s between all nodes, the controller then moved a leader for a passing fault, and a write of
  `TestClusterRestartsAndMovesKeysOverSlowLinks` failed.
- **Cost:** `kshard status` can take up to 1.5 s longer beside a distant coordinator.
- **Test:** `TestDistantCatalogLeaderThatLacksAllShardsIsReplaced` in `internal/simulation`. Its four seeds fail without the fix.

## A gateway withdraws 48 s after the fault (seed 8001484)

- **Cause, from its log:** the gateway had slow or cut links to three of five coordinators. It was withdrawn by the penalty for repeated stalls, which starts
  with the fourth. If stalls are rare, that can be at any time. What stalled was not traced. No request exceeded the bound.
- **Test:** `TestGatewayWithMarginalLinksToTheCoordinatorsSettles` has those links, and reports a late withdrawal as a known race. It has not shown one on this build.
  A stall now counts only once (T9), which may be the reason.
