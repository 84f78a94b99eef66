# N452: after restarts of the proposers, a drain takes the read quorum from a returning zone

**Found by** [a model tester of the fixes](../testers/feed-fixes.md). **State:** fixed. It was a regression of the fix of [N421](N421-restarted-proposer-adds-dead-zone.md).

- **How it showed:** no put succeeded in 45 s, although all nodes outside one zone ran (`restart-and-drain-omit-returning-zone.py`).
- **Cause:** the first override has three answering domains, so it omits the owner's zone. Restarted proposers have no other record of that zone. The drain leaves two domains, whose read quorum needs both.
- **Fix and cost:** those of [N451](N451-earlier-restart-keeps-dead-zone.md).
- **Test:** `TestRemovalAfterARestartOfTheProposersKeepsAReturningZone` in `internal/raftgroup` was an expected failure without the fix.
