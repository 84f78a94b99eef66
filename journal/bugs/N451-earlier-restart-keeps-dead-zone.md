# N451: a restart before a coordinator's absence adds a dead zone to its witnesses

**Found by** [a model tester of the fixes](../testers/feed-fixes.md). **State:** open. v0.4.0 passes the script.

- **How it showed:** no put succeeded in 45 s beside two coordinators and two replicas (`earlier-restart-keeps-dead-zone.py`, also with `ROLLING=1`).
- **Cause:** `coordinatorPresence.selectList` presumes the absent owner's list from the proposer's own. A restarted proposer still lists a dead node that the owner has dropped.
- **Tests,** expected to fail: `TestKnownIssueProposerThatWasDownAddsAZoneThatTheOwnerHasDropped` and `TestKnownIssueProposersThatRestartedEarlierAddAZoneThatTheOwnerHasDropped` in `internal/raftgroup`.

## The attempt

`experiments/owner-lists.patch` removes all presumptions. The coordinators exchange their actual lists in probes and replies, ordered by the owner's sequence number, and store each change.
An owner probes at once after a change, since it may fail within the probe interval. The patch predates the tests above, and has them as ordinary tests.

- In one run of the override tests, those of N451 and of both open cases of [N421](N421-restarted-proposer-adds-dead-zone.md) passed, as did that of [N452](N452-restart-and-drain-omit-returning-zone.md).
- `TestPendingOverrideIsPartOfEachWriteQuorum` failed: "the owner has voted without the override's list". That test checks safety, and the patch changes no quorum.
  The failure was not diagnosed. It may be a defect of the patch, a dependence of the test on the schedule, or an existing defect that the new schedule exposes.
- Time ran out before the scripts, the simulation and the upgrade tests were run, so the patch is not applied.
- Also unchecked: `mergeOwnerLists` may store a record of format 5 before the node knows that the format is active, and `addValue` halts if `CheckFormat` refuses a record.
