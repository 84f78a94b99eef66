# N422: coordinators that restart just after a storage node's failure keep it as a witness of an absent one

**Found by** [a model tester of the fixes](../testers/late-fixes.md). **State:** fixed. It was a regression of the fix of [N342](N342-coordinator-waits-for-dead-witnesses.md).

- **How it showed:** a zone returned without a spare node that had failed 95 s before it, and no put succeeded in 45 s. The longest stall of `earlier-restart-keeps-dead-witness.py` is now 1.9 s (one run).
- **Cause:** a restart resets each node's silence, so the proposers listed the node for longer than the owner, and presumed that the owner did too.
- **Fix:** the third domain consists of the nodes that have answered the proposer's process, if there are any. The quorums and the formats are unchanged.
- **Rejected by reasoning:** always omitting the others. One of them may be its zone's only node, and return with the owner.
- **Test:** `TestOverrideOmitsANodeThatHasNotAnsweredTheProposer` in `internal/raftgroup` fails without the fix.
- **Later:** the fix of [N451](N451-earlier-restart-keeps-dead-zone.md) replaced this one.
