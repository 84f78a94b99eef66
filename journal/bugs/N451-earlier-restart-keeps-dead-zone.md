# N451: a restart before a coordinator's absence adds a dead zone to its witnesses

**Found by** [a model tester of the fixes](../testers/feed-fixes.md). **State:** fixed. It was a regression, like N421.

- **How it showed:** no put succeeded in 45 s beside two coordinators and two replicas (`earlier-restart-keeps-dead-zone.py`, also with `ROLLING=1`).
- **Cause:** `coordinatorPresence.selectList` presumed the absent owner's list from the proposer's own. A restarted proposer still lists a dead node that the owner has dropped.
- **Fix:** all presumptions are removed, since each had failed after some restart. The coordinators exchange their actual lists in probes and replies, ordered by the owner's sequence number, and store each change.
  An owner probes at once after a change, since it may fail within the probe interval. No quorum changes. This also fixes [N452](N452-restart-and-drain-omit-returning-zone.md) and the further cases of [N421](N421-restarted-proposer-adds-dead-zone.md).
- **Cost:** a record and two message fields in format version 5, and one log write on each coordinator when a list changes.
- **Tests:** `TestProposerThatWasDownOmitsAZoneThatTheOwnerHasDropped` and `TestProposersThatRestartedEarlierOmitAZoneThatTheOwnerHasDropped` in `internal/raftgroup` were expected failures without the fix.
- **A wrong test:** `TestPendingOverrideIsPartOfEachWriteQuorum` failed with the fix. In the new schedule, node 2 led from before the owner's restart, which the test took for a vote of the owner.
  It now waits until that leadership has ended.
