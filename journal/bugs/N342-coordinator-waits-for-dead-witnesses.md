# N342: a returning coordinator waits for storage nodes that failed minutes earlier

**Found by** [a model tester of the fixes to replicas](../testers/replica-fixes.md). **State:** fixed. It was a regression of the fix of [N281](N281-override-blocks-returning-zone.md).

- **How it showed:** no put succeeded in 75 s, although storage nodes of two zones ran. The longest stall of `coordinator-waits-for-dead-witnesses.py` is now 2.4 s (one run).
- **Cause:** `canReplaceList` chose between the owner's list and the two answering domains. The first can lack a quorum if the silent nodes stay down, and the second if they return
  as another zone fails. The proposer cannot know which will happen.
- **Fix:** `selectOverrideList` replaces that choice with a list for both cases: the answering nodes, and, if those are two domains, the owner's remaining witnesses of other domains as a third.
  The rule for an override is again that the answering nodes are both of its quorums. The quorums and the two rounds are unchanged, and are safe with any list.
- **Rejected by reasoning:** comparing the tolerances of the two lists, since neither is better in [N343](N343-removal-overrides-returning-zone.md).
  Adding all silent nodes: one that failed long before the owner would use up the one domain that a read quorum may lack.
- **Cost, by reasoning:** while the third domain is silent, a write quorum needs both others, as it did since the fix of N281. A proposer that has started during the owner's absence
  presumes that the owner lists all storage nodes. Its third domain can thus include nodes that had failed earlier, until they are removed or the owner has returned.
- **Limit, by reasoning:** as before, there is no override while only one of several domains answers.
- **Test:** `override_proposer_test.go` in `internal/raftgroup`. `TestOverrideReplacesAListWithoutRunningQuorum` fails without the fix. Its first version did not, because it did not wait for the former leader to step down.
  `TestOverrideListHasQuorumsInAllSmallClusters` checks all clusters of five answering, silent or removed nodes in up to four zones, and fails with the former rule.
- **Later:** the presumption of all storage nodes caused [N387](N387-restarted-proposer-adds-dead-witness.md), whose fix makes it the last fallback.
