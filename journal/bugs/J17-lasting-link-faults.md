# J17: a stalled move and a late withdrawal under lasting link faults

**Found by** the project's simulation. Both seeds were replayed on bf30579.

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

- **Cause:** the gateway had slow or cut links to three of five coordinators, and its nearest majority was 440 ms away. An allocation may take two such round trips before its wait counts.
  But the cut link kept its last round trip of almost zero, and completed a majority in that calculation. Ordinary allocations of 0.8 s thus counted as stalls, and the fourth, at any time, withdrew the gateway.
- **Fix:** silent members are left out of that round trip while the others are a majority.
- **Wrong first:** the guess that T9's fix had removed it. `TestGatewayWithMarginalLinksToTheCoordinatorsSettles` has those links, but showed no withdrawal in 60 variants without the fix.
  A replay of the seed with the wait of each stall in its log showed the cause.
- **Cost:** such a gateway notices a stalled sequencer two round trips later.
- **Test:** `TestSilentMemberDoesNotShortenTheExpectedAllocation` in `internal/net/health` fails without the fix.
