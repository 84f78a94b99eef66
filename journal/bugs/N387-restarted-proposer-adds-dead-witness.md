# N387: a coordinator's restart adds a long dead node to the witnesses of an absent one

**Found by** [a model tester of the fixes to commands](../testers/command-fixes.md). **State:** fixed. It was a regression of the fix of [N342](N342-coordinator-waits-for-dead-witnesses.md).

- **How it showed:** a zone returned without a spare node that had failed before it, and no put succeeded in 45 s.
  The longest stall of `restarted-proposer-adds-dead-witness.py` is now 1.8 s. Those of the scripts of N281, N342 and N343 are 1.9, 1.8 and 2.0 s (one run each).
- **Cause:** a proposer that had started during the owner's absence presumed that the owner lists all storage nodes.
- **Fix:** `coordinatorPresence.selectList` takes the third domain from the first source that yields one: the proposer's stored list at its start, the owner's last override, and all storage nodes.
  The result is a subset of the former third domain. The quorums and the formats are unchanged.
- **Rejected by reasoning:** the union of the first two sources, since an override from an earlier absence can list the dead node.
- **Limit, by reasoning:** the dead node can still be listed if a proposer starts with a list that lacks the silent zone, and knows no override of this absence.
  It must have joined meanwhile, or all proposers must have restarted between dropping that zone and their first override.
- **Test:** `TestRestartedProposerOmitsANodeThatFailedBeforeTheOwner` in `internal/raftgroup` restarts the proposers before and after their first override. Both cases fail without the fix.
- **Later:** a test confirmed the limit. [N421](N421-restarted-proposer-adds-dead-zone.md) removed the fallback to all storage nodes, and [N451](N451-earlier-restart-keeps-dead-zone.md) all presumptions.
