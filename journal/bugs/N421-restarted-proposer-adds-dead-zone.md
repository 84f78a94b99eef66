# N421: a coordinator's restart adds a long dead zone to the witnesses of an absent one

**Found by** [a model tester of the fixes](../testers/late-fixes.md). **State:** fixed. It was a regression of the fix of [N342](N342-coordinator-waits-for-dead-witnesses.md).

- **How it showed:** no put succeeded in 45 s beside two coordinators and two replicas. The longest stall of `restarted-proposer-adds-dead-zone.py` is now 1.8 s (one run).
  The scripts of N281, N342, N343 and N387 still pass.
- **Cause:** the fix of [N387](N387-restarted-proposer-adds-dead-witness.md) kept all storage nodes as the last source of a third domain, also when two domains were correct.
- **Fix:** that fallback is removed. It did harm whenever a zone had long been dead, and helped only in the first case below.
- **Test:** `TestRestartedProposerOmitsAZoneThatFailedBeforeTheOwner` in `internal/raftgroup` fails without the fix.

## Further cases

Both needed a restart of all proposers before their first override. The fix of [N451](N451-earlier-restart-keeps-dead-zone.md) replaced this one, and covers them.

- The proposers restart after they have dropped the silent zone, an interval of about 2 s: `TestProposersThatHaveDroppedTheSilentZoneKeepItInTheOverride`.
- The last override is from an earlier absence, and lists a zone that has failed since: `TestOverrideOfAnEarlierAbsenceAddsNoDeadZone`.
