# N343: the removal of a spare node lets an override take the read quorum from a returning zone

**Found by** [a model tester of the fixes to replicas](../testers/replica-fixes.md). **State:** fixed.

- **How it showed:** a spare node was removed during a zone's power loss. That zone returned when another failed, and no put succeeded in 45 s.
  The longest stall of `removal-overrides-returning-zone.py` is now 1.9 s (one run).
- **Cause:** `canReplaceList` accepted a list of two domains, whose read quorum needs both, once the previous list had any removed node.
- **Fix and cost:** those of [N342](N342-coordinator-waits-for-dead-witnesses.md). The override drops the removed node and keeps the silent zone.
- **Rejected by reasoning:** keeping the previous list. It has no read quorum if the silent zone's storage node stays down.
- **Test:** `TestOverrideAfterARemovalKeepsTheReadQuorumOfAReturningZone` in `internal/raftgroup` fails without the fix.
